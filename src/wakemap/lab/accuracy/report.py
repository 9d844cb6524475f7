"""The result of one scored run, and the targets that it is held to."""

import msgspec

from wakemap.lab.accuracy.scoring import Score


class Costs(msgspec.Struct):
    """Means are over the second half of the run; times are CPU time."""

    delta_bytes: float
    whole_bytes: float
    fold_ms: float
    fold_p99_ms: float
    fuse_ms: float
    """With a fifth of the bodies changed."""
    cold_fuse_ms: float


class Report(msgspec.Struct):
    kind: str
    seed: int
    craft: int
    scores: list[Score]
    listing_limit_s: float | None = None
    """None unless a lane was born and the run went on for this long afterwards."""
    listed_after_s: float | None = None
    pattern_counts: list[int] = []
    """How many were listed, every ten seconds, or sixty times in a long run."""
    lost_ids: int = 0
    """Ids that were listed, and at the next count resolved to nothing."""
    costs: Costs | None = None

    def misses(self, score: Score) -> list[str]:
        """The ARI target is 0.95 of the ideal, which is 0.95 where patterns can be told apart."""
        central = score.central_rmse_m_s
        limit_s, after_s = self.listing_limit_s, self.listed_after_s
        counts = score.counts
        met = {
            "set": score.exact,
            "ari": score.ari_pass >= 0.95 * score.ari_pass_ideal,
            "rmse": central is None or score.rmse_m_s <= 1.5 * central,
            "cov": 0.92 <= score.coverage <= 0.98,
            "mean_cov": score.mean_coverage >= 0.85,
            "answers": score.unanswered <= 0.02,
            "vessels": counts is None or abs(counts.vessels - 1) <= 0.1,
            "density": counts is None or counts.error <= 1.5 * counts.central_error,
            "birth": limit_s is None or (after_s is not None and after_s <= limit_s),
        }
        return [target for target, good in met.items() if not good]
