"""A report as text: each phase in detail, then the headline figures."""

import math
from collections.abc import Mapping

from msgspec.structs import astuple

from wakemap.lab.accuracy.scoring import Score
from wakemap.lab.bench.figures import Direction, Latency, Phase, Radio, Report, Run
from wakemap.lab.oracle import Verdict

_QUERIES = {
    "point": "point",
    "patterns": "list",
    "service": "unqueued",
    "large": "10k points",
    "decoded": "as arrays",
    "ping": "ping",
}


def details(report: Report) -> str:
    """Every phase, but for the one that is in the headline; and what the air has carried."""
    blocks = [
        _block(f"{name}, {title}", phase)
        for name, run in {"wakemap": report.wakemap, **report.rivals}.items()
        for title, phase in run.phases.items()
        if (name, title) != ("wakemap", "warm")
    ]
    parts = [_parts(title, phase) for title, phase in report.wakemap.phases.items() if phase.parts]
    return "\n\n".join([*blocks, *parts])


def _parts(title: str, phase: Phase) -> str:
    rows = {part: astuple(share) for part, share in phase.parts.items()}
    rows["all"] = tuple(map(sum, zip(*rows.values(), strict=True)))
    lines = [f"{f'kbit/s, {title}':<20}{'busiest channel':>15}{'mean channel':>15}  busiest craft"]
    lines += [f"{part:<20}" + "".join(f"{its:15.2f}" for its in row) for part, row in rows.items()]
    return "\n".join(lines)


def before_maps(phases: Mapping[str, Phase], verdict: Verdict, proportional_mb: float) -> str:
    """What is known once the counts are checked, and the maps are still to be compared."""
    blocks = [_block(f"so far, {title}", phase) for title, phase in phases.items()]
    state = (
        f"{verdict.craft} craft agree on the right counts within {verdict.converged_s:.1f} s,"
        f" in {_number(proportional_mb)} MB (PSS). Comparing their maps takes some minutes."
    )
    return "\n\n".join([*blocks, state])


def headline(report: Report) -> str:
    plan, run = report.plan, report.wakemap
    conditions = [
        f"{plan.craft} craft, world {plan.world} seed {plan.seed}, {plan.operators} operators",
        *([f"{plan.age_h:g} hours old"] if plan.age_h else []),
        *([f"{plan.apart_s} s apart"] if plan.apart_s else []),
        *([f"a batch every {plan.every_s} s"] if plan.every_s > 1 else []),
        *([f"ramp {plan.ramp_s} s"] if plan.ramp_s else []),
        *([f"reach {plan.reach_km:g} km"] if plan.reach_km else []),
        *([f"range {plan.range_km:g} km, loss {plan.loss:.0%}"] if plan.range_km else []),
        *([f"one channel of {plan.kbit:g} kbit/s"] if plan.kbit else []),
        *([f"craft told {plan.radio_kbit:g} kbit/s"] if plan.radio_kbit else []),
        *([f"duty {plan.duty:g}%"] if plan.duty else []),
        *(["raw frames, counted without IP and UDP"] if plan.raw_frames else []),
        *([f"moving at {plan.speed_m_s:g} m/s"] if plan.speed_m_s else []),
        *([f"{len(plan.shifts[0])} off, swapped every {plan.swap_every_s} s"] if plan.off else []),
        *([f"{len(plan.docked)} at their docks"] if plan.flies else []),
        *(["all started at once"] if plan.cold_start else []),
        *([f"{len(plan.victims)} killed"] if plan.kill else []),
        *(["restarted"] if plan.restart_after_s is not None else []),
        f"warm {plan.warm_up_s} to {plan.seconds} s",
    ]
    lines = [", ".join(conditions) + f"; {report.machine}", *_phase(run.phases["warm"])]
    lines.append(
        _line(
            "memory",
            f"largest {_number(run.largest_resident_mb)} MB ever,"
            f" all {_number(run.proportional_after_load_mb)} MB (PSS) after the load,"
            f" {_number(run.proportional_mb)} after the check",
        )
    )
    lines += [_line(title, _brief(p)) for title, p in run.phases.items() if title != "warm"]
    if run.last_refusal_s is not None:
        lines.append(_line("refusals", f"last at {run.last_refusal_s:.1f} s"))
    if run.caught_up_s is not None:
        lines.append(_line("caught up", f"{_number(run.caught_up_s)} s after the partition"))
    if run.ended_s is not None:
        took = f"identical after {_number(run.ended_s)} s"
        lines.append(
            _line(plan.ending or "gathered", f"{took}, worst 10 s {run.ending_kbit_s:.0f} kbit/s")
        )
    if run.returns:
        lines.append(_line("returns", f"first save {_latency(run.returns)}"))
    lines += [_line(event, f"current {_latency(its)}") for event, its in run.current.items()]
    if unsaved := [f"{n:,} {state}" for state, n in run.batches.items() if state != "saved"]:
        lines.append(_line("not saved", ", ".join(unsaved)))
    if run.failed_scrapes and run.phases["warm"].radio.source == "metrics":
        lines.append(_line("gaps", f"{run.failed_scrapes} requests for /metrics had no answer"))
    if run.accuracy:
        lines.append(_line("accuracy", _accuracy(run.accuracy)))
    for name, rival in report.rivals.items():
        ratio = f"{report.radio_ratios[name]:.1f}x the radio: "
        lines.append(_line(name, ratio + _brief(rival.phases["warm"])))
    lines.append(_line("check", _check(run, len(report.problems), plan.maps)))
    return "\n".join(lines)


def _block(title: str, phase: Phase) -> str:
    return "\n".join([f"{title}, {phase.from_s:g} to {phase.until_s:g} s", *_phase(phase)])


def _phase(phase: Phase) -> list[str]:
    radio, usage, some = phase.radio, phase.usage, phase.freshness_in_reach
    lines = {
        "load": f"{phase.measurements_per_s:,.0f} measurements/s, {phase.refused} batches refused",
        "radio out": _direction(radio.sent),
        "channel" if radio.source == "air" else "radio in": _direction(radio.received),
        **({} if radio.duty is None else {"on the air": f"busiest craft {radio.duty:.2%}"}),
        "counted by": radio.source + _cross_check(phase.radio_cross_check),
        "freshness": _latency(phase.freshness),
        **({"in reach": _latency(some)} if some and some.count < phase.freshness.count else {}),
        **({"as read": _latency(phase.read_freshness)} if phase.read_freshness.count else {}),
        **(
            {"not timed": f"{n} batches of craft out of touch"} if (n := phase.out_of_touch) else {}
        ),
        "save": _latency(phase.save),
        **{
            t: _latency(phase.queries[kind])
            for kind, t in _QUERIES.items()
            if kind in phase.queries
        },
        "cpu": f"{_number(usage.cores)} cores, mean craft {_number(usage.mean_cores)},"
        f" busiest {_number(usage.busiest_cores)}; largest {_number(usage.largest_resident_mb)} MB"
        f" ({usage.source})",
        "harness": f"{_number(phase.harness_cores)} cores,"
        f" sensors late p99 {_number(phase.sensor_lateness.p99_ms)} ms",
    }
    return [_line(title, text) for title, text in lines.items()]


def _brief(phase: Phase) -> str:
    radio = phase.radio
    worst = max(radio.sent.worst_10_s_kbit_s, radio.received.worst_10_s_kbit_s)
    return (
        f"{_number(radio.busiest_kbit_s)} kbit/s, worst 10 s {_number(worst)},"
        f" fresh p99 {_number(phase.freshness.p99_ms)} ms, {phase.refused} refused,"
        f" {_number(phase.usage.cores)} cores"
    )


def _accuracy(score: Score) -> str:
    return (
        f"{score.listed} patterns, {score.matched} of {score.true_patterns} right;"
        f" ARI {score.ari_pass:.3f} (ideal {score.ari_pass_ideal:.3f}), RMSE {score.rmse_m_s:.3f}"
        f" m/s, 95% regions cover {score.coverage:.3f}"
    )


def _check(run: Run, problems: int, maps: bool) -> str:
    if problems:
        return "FAILED"
    return (
        f"passed: {run.verdict.craft} craft agree within {run.verdict.converged_s:.1f} s on"
        f" {run.batches.get('saved', 0):,} batches, {run.measurements:,} measurements,"
        + (f" {run.verdict.patterns} patterns" if maps else " maps not compared")
        + (f"; settled {s:.1f} s after the order" if (s := run.verdict.settled_s) else "")
    )


def _direction(direction: Direction) -> str:
    return (
        f"busiest {_number(direction.busiest_kbit_s)} kbit/s,"
        f" worst 10 s {_number(direction.worst_10_s_kbit_s)},"
        f" median craft {_number(direction.median_kbit_s)}"
    )


def _cross_check(radio: Radio | None) -> str:
    if not radio:
        return ""
    sent, received = radio.sent.busiest_kbit_s, radio.received.busiest_kbit_s
    return f"; {radio.source} say {_number(sent)} out, {_number(received)} in"


def _latency(latency: Latency) -> str:
    return (
        f"p50 {_number(latency.p50_ms)}, p99 {_number(latency.p99_ms)},"
        f" max {_number(latency.max_ms)} ms; {latency.misses} missed of {latency.count}"
    )


def _line(title: str, text: str) -> str:
    return f"{title:<11}{text}"


def _number(value: float) -> str:
    if not math.isfinite(value):
        return "n/a" if math.isnan(value) else "miss"
    return f"{value:.0f}" if value >= 100 else f"{value:.3g}"
