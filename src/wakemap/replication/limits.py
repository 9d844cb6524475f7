"""The bounds of the core. A simulation makes them small, so that a minute stands for years."""

from dataclasses import dataclass


@dataclass(frozen=True, slots=True, kw_only=True)
class Limits:
    # Heads.
    link_weight: int = 288  # Some 280 feeds, or a thousand guests in a row.
    unfinished: int = 512  # A month of boots, and 7 kB of a head.
    busy_feeds: int = 16  # At twice as many, a boot takes the others for idle.
    last_skip: int = 3 << 20
    """That takes 60 lost disks and 1,000 more that are lost or moved. It leaves a million boots."""

    # Pages.
    pages_bytes: tuple[int, int] = 256_000, 1_000_000  # Of a save's first share, and of any.
    names_asked: int = 32  # Of one question to a neighbour.
    names_shown: int = 512
    reply_bytes: int = 16_000  # Of one reply, or one card. The first item always goes.

    # Pieces.
    pieces: int = 1024  # Some 5 MB, and a week of a craft that boots 18 times a day.
    unwritten_pieces: int = 256  # A boot awaits so many once more, which spares most commits.
    sweep_written_every_s: float = 60.0
    guests: int = 4096  # An hour of a sensor, and up to 20 MB.
    repeats: int = 1 << 15
    staying: int = (1 << 15) + 4096  # Or three years of boots.
    bodies_at_once: int = 128  # Of a mend. Each takes the model about a millisecond.

    # The disk.
    unshelved_bytes: int = 256_000  # Of pages and pieces. Two days of 300 craft.
    advances: int = 32
    """Between two whole heads on disk. A whole is 30 times the bytes, and 3 times the work."""
    logged_after_a_read_s: float = 120.0
    """By then the log has cost about as many bytes as a checkpoint."""
    checkpoint_after_steps: int = 1 << 16  # A boot applies them all, in some seconds.
    unwritten_steps: int = 1 << 14  # Only a disk that is stuck lets so many wait.

    # Radios.
    loaded_air: float = 0.25  # Of a radio's time.
    full_air: float = 0.45
    settling_bytes_s: float = 400
    """Of all streams together. The busiest channel carries each byte five times: 16 kbit/s."""
    lull_bytes: int = 30_000
    deposit_bytes_s: float = 100  # A day's tallies take three minutes.
    few_off: int = 15  # Their settlings take about as many bytes.

    # Memory. What is forgotten costs only time.
    awaiting_calls: int = 256  # Four times as many as may be queued, for repeats.
    places: int = 4096  # An hour of batches.
    guest_feeds: int = 256  # One that is forgotten has a few more single pieces.
    vouched_calls: int = 1024  # One that is forgotten waits for one more record.
    gaps: int = 256
    dropped_heads: int = 4096  # One that is forgotten is fetched once more.
    keepers: int = 256  # Of streams and keepers. One that is forgotten costs a round trip.
    bequests: int = 64  # One that is forgotten starts again.


LIMITS = Limits()
