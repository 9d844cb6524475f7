"""The checker passes an honest record, and names the promise that each doctored one breaks."""

import gzip
from copy import copy

import msgspec
import pytest
from click.testing import CliRunner

from wakemap.errors import WakemapError
from wakemap.lab.chaos import checker, record, runs, text, timings
from wakemap.lab.chaos.history import History
from wakemap.lab.chaos.record import Days, Event, Figure, Mark, Offer, Read, Start, Sums, Write
from wakemap.lab.commands import chaos

END = {"A": 3, "B": 1}
ROWS = 1000 + 10 + 20 + 7
TOTALS = {"cells": [400, 1200, -800], "untracked": [0, 0, 0]}


def read(
    craft, at_s, version, measurements, call="status", digest=None, vx=1.0, totals=TOTALS, **fields
):
    finished = fields.get("finished", {})
    answer = {
        "status": {
            "batches": sum(version.values())
            + sum(its["batches"] for its in finished.values())
            - fields.get("repeats", 0),
            "measurements": measurements,
            "totals": totals,
        },
        "patterns": {"patterns": [{"id": "p", "measurements": measurements - 4}], "other": 4},
        "velocity grid": {"points": [[{"vx": vx}]]},
    }[call]
    raw, digest = msgspec.Raw(msgspec.json.encode(answer)), digest or str(sorted(version.items()))
    return Read(
        craft, call, at_s, at_s + 0.01, 200, version=version, digest=digest, answer=raw, **fields
    )


def write(batch, call, at_s, state, stream="", n=0):
    return Write(batch, batch[0], call, at_s, at_s + 0.01, state, stream, n)


def ending(version=END, measurements=ROWS, at_s=11, totals=TOTALS, **fields):
    return {
        f"last {call} {craft}": read(
            craft, at_s, version, measurements, call, totals=totals, **fields
        )
        for craft in "ab"
        for call in checker.FINAL_CALLS
    }


def honest():
    """Craft a writes stream A, which held one batch of 1000 rows. Craft b writes B."""
    return {
        "start": Start(record.FORMAT, {"A": 1}, 1000),
        "a1": Offer("a1", "a", 10, 1),
        "a1 silent": write("a1", "f/1", 0.9, ""),
        "a1 saved": write("a1", "f/1", 1, "saved", "A", 2),
        "early": read("b", 1.5, {"A": 1}, 1000, session="op"),
        "event": Event("b", 1, 1.6, {"A": 2}),
        "middle": read("b", 2, {"A": 2}, 1010, session="op"),
        "a2": Offer("a2", "a", 20, 3),
        "a2 refused": write("a2", "f/2", 3, "refused"),
        "restart": Mark("restart", 3.5, ["a"]),
        "own": read("a", 4.2, {"A": 2}, 1010),
        "a2 saved": write("a2", "g/1", 5, "saved", "A", 3),
        "a2 again": write("a2", "g/1", 5.5, "saved", "A", 3),
        "b1": Offer("b1", "b", 7, 6),
        "b1 refused": write("b1", "h/1", 6, "refused"),
        "b1 saved": write("b1", "h/1", 6.5, "saved", "B", 1),
        "b2": Offer("b2", "b", 50, 7),
        "b2 refused": write("b2", "h/2", 7, "refused"),
        "later event": Event("b", 1, 7.5, END),
        "roamed": read("a", 8, END, ROWS, session="op"),
        "quiet": Mark("quiet", 10, ["a", "b"]),
        "sums": Sums({"tracked": [400, 1200, -800], "size": [400, 1200, 800]}),
    } | ending()


def history(changes):
    return History(copy(line) for line in (honest() | changes).values() if line)


IN_DOUBT = {"c1": Offer("c1", "c", 33, 2), "c1 silent": write("c1", "k/1", 2, "")}
BACKWARDS = {"late": read("b", 9, {"A": 2, "B": 1}, 1017, session="op"), "later event": None}


def finishing(batches=3, version={"B": 1}, measurements=ROWS, before=1, at_s=9):  # noqa: B006
    """A read in which stream A has left the version."""
    finished = {"A": {"before": before, "batches": batches}}
    line = read("b", at_s, version, measurements, digest=str(at_s), session="op", finished=finished)
    return {f"finished at {at_s}": line}


OWN_MISSING = {"own": read("a", 4.2, {"A": 1}, 1000)}

UNPLACED = {"a2 saved": write("a2", "g/1", 5, "saved", "A", 0), "a2 again": None}
REPEATED = ending(END | {"C": 1}, ROWS, repeats=1) | {"fork": Mark("fork", 1, ["a"])}
EARLY = finishing(2, measurements=ROWS - 20)
UNSEEN = {"roamed": None, "later event": None}
IMAGE = {"image": Mark("image", 3, ["a", "craft-A"], "", 9.2)}


def early(measurements):
    return finishing(2, measurements=measurements + 7) | IMAGE


def reborn(since_s=8.5, batches=3, measurements=ROWS):
    """Craft A has finished a round, and its image then saves a new stream of that round."""
    finished = {"A": {"before": 1, "batches": 4}}
    return (
        finishing(batches, measurements=measurements, at_s=8.2)
        | ending({"B": 1}, ROWS + 5, finished=finished)
        | {"a3": Offer("a3", "a", 5, 9), "a3 saved": write("a3", "i/1", 9, "saved", "A-2", 1)}
        | {"image": Mark("image", since_s, ["a", "craft-A"], "", 9.8)}
    )


REPEAT = {"x": write("a3", "i/1", 6, "")}

DATED = {"a1": Offer("a1", "a", 10, 1, day="2020-01-01")}
HARMLESS = {
    "a day that is missing, and then comes": DATED
    | {"x": Days(9, {"2020-01-01": 0}, ["2020-01-01"]), "y": Days(9, {"2020-01-01": 3600}, [])},
    "no batch is offered beside a slow craft": {"x": Mark("slow", 1, ["b"], "", 4)},
    "an image saves into a round that was finished": reborn(),
    "it saves only a repeat there": reborn() | REPEAT,
    "an older boot had saved that": reborn(batches=4, measurements=ROWS + 5) | REPEAT,
    "a call is never told its place": UNPLACED,
    "two histories hold one call": REPEATED,
    "and both were named": REPEATED | {"x": write("a1", "f/1", 9, "saved", "C", 1)},
    "a read has only the other history": REPEATED | {"x": read("c", 9, {"A": 1, "C": 1}, 1010)},
    "an image lacks its own batch": OWN_MISSING | IMAGE,
    "an image calls a stream finished early": UNSEEN | early(1010),
    "as it is": {},
    "a batch in doubt is not counted": IN_DOUBT,
    "a batch in doubt is counted": IN_DOUBT | ending(END | {"C": 1}, ROWS + 33),
    "an old call is told no place": {"x": write("a1", "f/1", 9, "saved", "A", 0)},
    "an old call is told unknown": {"x": write("a1", "f/1", 9, "unknown")},
    "a stream is finished": finishing(),
    "a batch in doubt is finished unseen": IN_DOUBT
    | ending({"B": 1}, ROWS + 33, finished={"A": {"before": 1, "batches": 4}}),
    "floats differ within tolerance": {"x": read("a", 12, END, 0, "velocity grid", vx=1 + 1e-9)},
    "a retired craft stands still": {
        "x": Mark("retired", 4, ["c"]),
        "y": read("c", 9, {"A": 2}, 1010),
    },
}

DOCTORED = [
    ("never lost", ending({"A": 2, "B": 1}, ROWS - 20)),
    ("never lost", IN_DOUBT | {"x": read("a", 9, END | {"C": 1}, ROWS + 33)}),
    ("saved once", {"x": write("a2", "g/1", 9, "saved", "A", 4)}),  # With no `repeats`.
    ("saved once", {"x": write("a2", "f/2", 9, "saved", "A", 4)} | REPEATED),
    ("saved once", {"x": write("b2", "h/2", 9, "absent")}),
    ("exact counts", ending(END | {"C": 1}, ROWS + 10, repeats=1)),
    ("exact counts", ending(END, ROWS, repeats=1)),
    ("exact counts", UNPLACED | ending({"A": 2, "B": 1}, ROWS - 20)),
    ("saved once", REPEATED | {"fork": None}),
    ("progress", {"x": Mark("slow", 6.8, ["b"], "", 6.9)}),  # Its next batch is refused.
    ("never backwards", EARLY),
    ("never backwards", reborn() | {"image": None}),
    ("never backwards", reborn(since_s=9.5)),
    ("never backwards", reborn(batches=2)),
    ("exact counts", reborn(batches=4, measurements=ROWS + 5)),  # A double, as large as that batch.
    ("never backwards", reborn(batches=2) | REPEAT),
    ("own batches", IMAGE | {"x": read("a", 4.5, {"A": 1}, 1000)}),  # It had heard better.
    ("never backwards", early(1010)),  # A token is exact even then.
    ("exact counts", UNSEEN | early(1030)),
    ("own batches", IMAGE | {"x": read("a", 6, {"A": 2}, 1010)}),
    ("saved once", {"x": write("a1", "f/1", 9, "absent")}),
    ("saved once", {"x": write("a1", "f/1", 9, "saved", "A", 3)}),  # Another batch's place.
    ("saved once", {"b2 refused": write("b2", "h/2", 7, "saved", "B", 1)}),
    ("saved once", {"a1 saved": write("a1", "f/1", 1, "saved", "A", 1)}),
    ("saved once", {"b1": Offer("b1", "b", 7, 6, valid=False)}),
    ("exact counts", ending(END, ROWS + 1)),
    ("exact counts", ending(END, ROWS - 20 + 10)),  # One lost and another doubled.
    ("exact counts", ending({"A": 4, "B": 1}, ROWS + 20)),  # One counted twice.
    ("exact counts", ending({"A": 3, "B": 2}, ROWS + 50)),  # The refused one counted.
    ("exact counts", IN_DOUBT | ending({"A": 4, "B": 1}, ROWS + 20)),  # A double behind a doubt.
    ("exact counts", {"middle": read("b", 2, {"A": 2}, 1020)}),  # Wrong only for a moment.
    ("exact counts", {"x": read("b", 2.5, {"A": 2}, 1009, "patterns")}),
    ("exact statistics", ending(totals=TOTALS | {"cells": [380, 1140, -760]})),  # One in twenty.
    ("exact statistics", ending(totals=TOTALS | {"cells": [400, 1230, -800]})),
    ("exact counts", finishing(measurements=ROWS + 20)),
    ("exact counts", finishing(4, measurements=ROWS + 20)),  # A double, with none in doubt.
    ("exact counts", finishing(version=END)),  # In both.
    ("never backwards", finishing(before=2) | finishing(at_s=9.5)),
    ("exact statistics", ending(totals=None)),
    ("exact statistics", {"sums": None}),
    ("never backwards", BACKWARDS),
    ("never backwards", {"x": read("b", 5.2, {"A": 2}, 1010, save={"A": 3})}),
    ("own batches", OWN_MISSING),
    ("own batches", OWN_MISSING | {"x": Mark("hidden", 3, ["a"], "", 5)}),
    ("events reflected", {"middle": read("b", 2, {"A": 1}, 1000)}),
    ("equal digests", {"x": read("a", 12, END, 0, "velocity grid", vx=1.001)}),
    ("equal digests", {"own": read("a", 4.2, {"A": 2}, 1010, digest=str([("A", 1)]))}),
    ("convergence", {"x": read("a", 12, END, ROWS, digest="another")}),
    ("convergence", ending(at_s=41)),
    (
        "convergence",
        {"x": Mark("reunion", 10, ["a", "b"]), "quiet": Mark("quiet", 55, ["a", "b"])}
        | ending(at_s=55.5),
    ),
    ("convergence", {"quiet": Mark("quiet", 10, ["a", "b", "c"])}),
    ("convergence", {"last patterns b": None}),
    ("retirement", {"x": Mark("retired", 5, ["b"])}),
    ("retirement", {"x": Mark("retired", 5, ["c"]), "y": read("c", 9, END, ROWS)}),
    ("past days", DATED),
    ("past days", DATED | {"x": Days(9, {"2020-01-01": 0}, [])}),
    ("past days", DATED | {"x": Days(9, {"2020-01-01": 7200}, [])}),
    ("past days", DATED | {"x": Days(9, {"2020-01-01": 0}, ["2020-01-01"])}),
    ("progress", {"x": Mark("cut", 7, ["b"])}),
    ("progress", {"x": Mark("failure", 7, ["b"], "ended")}),
    ("progress", {"b2 refused": write("b2", "h/2", 7, "pending")}),
]


@pytest.mark.parametrize("case", HARMLESS)
def test_an_honest_record_passes(case):
    assert checker.check(history(HARMLESS[case])) == {}


@pytest.mark.parametrize(("promise", "changes"), DOCTORED)
def test_a_doctored_record_is_caught(promise, changes):
    assert promise in checker.check(history(changes))


def test_every_promise_has_a_doctored_record():
    assert {promise for promise, _ in DOCTORED} == set(checker.PROMISES)


def test_timings_come_from_the_record():
    marks = {"heal": Mark("heal", 6.6, ["a"]), "relief": Mark("relief", 1, ["b"])}
    figures = {figure.name: figure for figure in timings.figures(history(marks))}
    assert {name: round(figure.value, 2) for name, figure in figures.items()} == {
        "first save after a restart": 1.51,
        "first answer after a restart": 0.71,
        "caught up after a heal": 1.41,
        "last refusal after an overload": 6.01,
        "caught up once quiet": 1.01,
        "identical once quiet": 1.01,
    }
    assert [name for name in figures if figures[name].missed] == ["last refusal after an overload"]


def saved(path, changes):
    with record.Recorder(path) as recorder:
        for line in filter(None, (honest() | changes).values()):
            recorder.add(line)
    return path


@pytest.mark.parametrize(("changes", "status"), [({}, 0), (BACKWARDS, 1)])
def test_the_command_judges_a_file(tmp_path, changes, status):
    done = CliRunner().invoke(chaos.command, ["--check", str(saved(tmp_path / "r.gz", changes))])
    assert done.exit_code == status
    assert ("BROKEN never backwards" in done.output) == bool(status)
    assert done.output.splitlines()[-1].startswith("Verdict:")


def test_a_partial_record_gets_no_verdict(tmp_path):
    whole = saved(tmp_path / "whole.gz", {}).read_bytes()
    for content in (b"", b"text", whole[:-20], gzip.compress(b"{}\n")):
        (tmp_path / "part.gz").write_bytes(content)
        with pytest.raises(WakemapError, match="record"):
            runs.judge("part", tmp_path / "part.gz")
    for missing in ("quiet", "a1"):
        with pytest.raises(WakemapError, match="record"):
            checker.check(history({missing: None}))


def test_the_verdict_stays_short_and_names_what_did_not_run():
    figures = [Figure(f"figure {number}", None, "s") for number in range(200)]
    results = [runs.Result("one", {"never lost": ["x"]}, figures), runs.Result("two", not_run="y")]
    verdict = text.verdict(results)
    assert len(verdict) < 1800
    assert "BROKEN never lost: one" in verdict and "NOT RUN on this machine: two" in verdict
