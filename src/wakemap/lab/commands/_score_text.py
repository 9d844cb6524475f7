"""How `wakemap score` prints its results."""

from collections.abc import Iterator, Sequence

import numpy as np

from wakemap.cli import _ask
from wakemap.lab.accuracy import ahead
from wakemap.lab.accuracy.holdout import FLOORS, HoldoutScore
from wakemap.lab.accuracy.report import Report

WORLD_HEADER = (
    "kind       seed    s  patterns   ARI row/ideal  pass/ideal  RMSE/central    cov  mean  none"
    "  born  misses"
)
HOLDOUT_HEADER = "seed    rows patterns  none" + "".join(
    f"{f'floor {floor:g}: map/cells':>24}" for floor in FLOORS
)
_VOYAGE_HEADER = "seed listed  stays  sails  apart  ids kept, day by day"


def world_lines(report: Report) -> str:
    lines = []
    for s in report.scores:
        central = "    -" if s.central_rmse_m_s is None else f"{s.central_rmse_m_s:.3f}"
        born = "never" if report.listing_limit_s else "-"
        if report.listed_after_s is not None:
            born = f"{report.listed_after_s:.0f} s"
        lines.append(
            f"{report.kind:<10} {report.seed:>4} {s.at_s:>4} {s.listed:>3} for {s.true_patterns:<3}"
            f"   {s.ari_row:.3f}/{s.ari_row_ideal:.3f} {s.ari_pass:.3f}/{s.ari_pass_ideal:.3f}"
            f"   {s.rmse_m_s:.3f}/{central}  {s.coverage:.3f} {s.mean_coverage:.3f}"
            f" {s.unanswered:.3f} {born:>5}  {' '.join(report.misses(s)) or 'none'}"
        )
        if n := s.counts:
            lines.append(
                f"    vessels {n.vessels:.2f} of the truth (now {n.present_vessels:.2f}, central"
                f" {n.central_vessels:.2f}); density's error {n.error:.2f} (now"
                f" {n.present_error:.2f}, central {n.central_error:.2f}); {n.watched:.0%} watched"
            )
        lines += [f"    {fault}" for fault in s.faults[:6]]
    if c := report.costs:
        counts = report.pattern_counts
        lines.append(
            f"    delta {c.delta_bytes:.1f} B, whole {c.whole_bytes:.0f} B;"
            f" fold {c.fold_ms:.2f} ms (p99 {c.fold_p99_ms:.1f}),"
            f" fuse {c.fuse_ms:.0f} ms (cold {c.cold_fuse_ms:.0f}); {report.lost_ids} ids lost;"
            f" listed over time {counts[:: len(counts) // 11 + 1]}"
        )
    return "\n".join(lines)


def holdout_lines(scores: Sequence[HoldoutScore]) -> str:
    def columns(some: Sequence[HoldoutScore]) -> str:
        own = np.mean([score.nats for score in some], axis=0)
        if any(score.cell_nats is None for score in some):
            return "".join(f"{f'{a:.3f}/-':>24}" for a in own)
        cells = np.mean([score.cell_nats or [] for score in some], axis=0)
        pairs = zip(own, cells, strict=True)
        return "".join(f"{f'{a:.3f}/{b:.3f} {a - b:+.3f}':>24}" for a, b in pairs)

    lines = [
        f"{s.seed:>4} {s.rows:>7} {s.patterns:>8} {s.unanswered:.3f}{columns([s])}" for s in scores
    ]
    mean = f"{'mean, nats':<27}{columns(scores)}"
    voyages = [line for score in scores for line in _voyage_lines(score)]
    return "\n".join([HOLDOUT_HEADER, *lines, mean, "", _VOYAGE_HEADER, *voyages])


def ahead_lines(steps: Sequence[ahead.StepScore]) -> str:
    lines = [f"{'UTC':<19}  rows  vessels  present  long run  patterns  worse  lost"]
    lines += [
        f"{_ask.utc(s.t):<19} {s.rows:>5} {s.vessels:>8.1f} {s.present.vessels:>8.1f}"
        f" {s.long_run.vessels:>9.1f} {s.present.patterns:>5}/{s.long_run.patterns:<3}"
        f" {s.worse:>6} {s.lost:>5}"
        for s in steps
    ]
    total = ahead.summary(steps)
    pairs = {
        "Error in vessels, RMS": total.vessels_error,
        "Places, nats a row": total.place_nats,
        "Velocities, nats a row": total.velocity_nats,
        "Error in speed, m/s": total.speed_error_m_s,
    }
    lines += ["", f"{'':<24} present  long run"]
    lines += [f"{name:<24}{now:>8.3f}{usual:>10.3f}" for name, (now, usual) in pairs.items()]
    worse = f"{total.worse:.1%} of rows are {ahead.WORSE_M_S:g} m/s worse in the present"
    return "\n".join([*lines, f"{worse}, and {total.lost:.1%} lose their flow."])


def _voyage_lines(score: HoldoutScore) -> Iterator[str]:
    if v := score.voyages:
        kept = " ".join(f"{share:.2f}" for share in score.ids_kept) or "-"
        shares = "".join(f"{share:7.3f}" for share in (v.listed, v.stays, v.sails, v.apart))
        yield f"{score.seed:>4}{shares}  {kept}"
    for p in score.passages:
        yield f"      {p.waterway}, course {p.course_deg:03}: {p.share:.0%} in {p.pattern or '-'}"
