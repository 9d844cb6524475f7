"""The recorder runs on a small fleet, and the checker catches each doctoring by the right rule."""

import os
import subprocess
import sys
from copy import deepcopy
from pathlib import Path

import pytest

from independent.checker import check, origin
from independent.record import load


def recorded(scenario, out, *options, timeout_s=300):
    command = [sys.executable, "-m", "independent", "run", scenario, out, *options]
    env = os.environ | {"PYTHONPATH": str(Path(__file__).parents[1])}
    done = subprocess.run(command, env=env, capture_output=True, text=True, timeout=timeout_s)
    if "needs `ip`" in done.stderr:
        pytest.skip(done.stderr)
    assert not done.stderr
    return load(out / "record.jsonl.gz")


@pytest.fixture(scope="module")
def honest(tmp_path_factory):
    return recorded("brief", tmp_path_factory.mktemp("independent") / "run", "--craft=6", "--ais=0")


@pytest.mark.long
def test_streams_settle_in_time_after_a_late_discard_and_restarts(tmp_path):
    verdict = check(recorded("late", tmp_path / "run", "--craft=10", "--seed=505", timeout_s=600))
    assert not verdict.broken, str(verdict)


def test_a_small_fleet_keeps_every_promise(honest):
    verdict = check(honest)
    assert not verdict.broken, str(verdict)
    assert verdict.figures["saved"] > 30 and verdict.figures["kills"] == 2


class Doctor:
    """Each public method breaks one promise. `last` is a craft's status at the end."""

    def __init__(self, record):
        self.record = record
        self.calm = self._all("calm")[-1]
        self.statuses = self._all("read", status=200, path="/v1/status")
        self.polls = [read for read in self.statuses if read["at"] < self.calm["at"]]
        self.last = [read for read in self.polls if not read["after"]][-1]
        self.saves = self._all("put", status=200)

    def _all(self, kind, **fields):
        return [e for e in self.record if e["kind"] == kind and fields.items() <= e.items()]

    def _add(self, entry, **fields):
        self.record.append(added := deepcopy(entry) | {"id": self.record[-1]["id"] + 1} | fields)
        return added

    def _stale(self, craft, **fields):
        """At the end, that craft gives the fleet's first answer."""
        late = {"sent": self.calm["at"] + 1, "at": self.calm["at"] + 1.1}
        self._add(self.statuses[0], craft=craft, **late, **fields)

    def one_row_too_many(self):
        self.last["reply"]["measurements"] += 1

    def a_batch_that_no_sensor_sent(self):
        reply = self.last["reply"]
        reply["version"][min(reply["version"])] += 1
        reply["batches"] += 1

    def a_counted_batch_called_absent(self):
        for put in self._all("put", batch=self.saves[0]["batch"]):
            put.update(status=409, reply=put["reply"] | {"state": "absent", "error": "ended"})

    def a_finished_round_that_lacks_a_batch(self):
        reply = self.last["reply"]
        craft = origin(min(reply["version"]))[0]
        its = [reply["version"].pop(s) for s in [*reply["version"]] if origin(s)[0] == craft]
        earlier = reply["finished"].get(f"craft-{craft:03}", {"batches": 0})["batches"]
        reply["finished"][f"craft-{craft:03}"] = {"before": 99, "batches": earlier + sum(its) - 1}
        reply["batches"] -= 1

    def patterns_that_do_not_sum(self):
        self._all("read", status=200, path="/v1/patterns")[-1]["reply"]["other"] += 1

    def a_batch_saved_on_two_feeds(self):
        self._add(self.saves[0], feed="another")

    def two_batches_at_one_place(self):
        other = next(put for put in self.saves if put["batch"] != self.saves[0]["batch"])
        other["reply"] = self.saves[0]["reply"]

    def a_second_place_that_is_no_repeat(self):
        self._add(self.saves[0], reply=self.saves[0]["reply"] | {"n": 10_000})

    def a_repeat_that_hides_a_batch(self):
        self.last["reply"]["repeats"] += 1
        self.last["reply"]["batches"] -= 1

    def absent_after_saved(self):
        self._add(self.saves[0], status=409, reply={"state": "absent", "error": "ended"})

    def a_lost_batch(self):
        self._add(self.saves[0], at=self.calm["sent"] - 1)["reply"]["stream"] = "000-lost.99"

    def a_read_behind_its_token(self):
        self.statuses[0]["after"] = [self.saves[-1]["id"]]

    def an_old_token_refused(self):
        read = self._all("read", last=True)[0]
        self._add(read, status=503, retry_after=True, reply={"error": "no"})

    def a_read_without_its_own_batches(self):
        self._stale(self.saves[-1]["craft"])

    a_version_that_falls = a_read_without_its_own_batches

    def a_read_behind_an_event(self):
        self._stale(self._all("event")[-1]["craft"])

    def an_event_of_a_stream_not_asked_for(self):
        self._all("event")[0]["only"] = ["000-other"]

    def a_last_event_that_never_came(self):
        told = [event for event in self._all("event") if event["at"] < self.calm["at"]]
        self._add(told[-1], watch="stalled", only=[*self.last["reply"]["version"]])
        self.record[-1]["reply"]["version"] = {}

    def a_velocity_off_by_a_hair(self):
        read = [r for r in self._all("read", status=200) if r["reply"].get("candidates")][-1]
        self._add(read)["reply"]["candidates"][0]["vx"] += 1e-5

    def another_digest_after_31_s(self):
        self.calm["at"] = self.calm["sent"] + 40
        late = {"sent": self.calm["sent"] + 31, "at": self.calm["sent"] + 31.1}
        self.record[:] = [e for e in self.record if e["kind"] != "command"]
        self._add(self.last, **late)["reply"]["digest"] = "another"
        self._add(self.last, sent=late["sent"] + 1, at=late["at"] + 1)

    def a_stream_held_back_after_settle(self):
        self.statuses[-1]["reply"].update(holding_back=1, totals=None)

    def a_fortieth_of_the_weight_missing(self):
        self.statuses[-1]["reply"]["totals"]["cells"][0] *= 0.975

    def weight_missing_beside_batches_saved_without_a_place(self):
        for put in self.saves[: len(self.saves) // 2]:
            put["reply"]["n"] = None
            self._add(put, status=0, reply={})
        self.a_fortieth_of_the_weight_missing()

    def a_wrong_lane(self):
        read = next(entry for entry in self.record if "speeds" in entry)
        for candidate in read["reply"]["points"][0]:
            candidate["vx"] += 0.4

    def a_discard_that_took_nothing(self):
        self._add(self._all("command")[0], word="discard", craft=list(range(6)))

    def a_discard_that_took_later_rows_too(self):
        self._add(self._all("command")[0], word="discard", craft=[0], sent=-2, at=-1)
        reply = self._all("read", status=200, path="/v1/patterns?period=all")[-1]["reply"]
        reply.update(other=reply["measurements"], patterns=[])

    def a_retired_craft_that_saves(self):
        self._add(self._all("command")[0], word="retire", craft=[self.saves[0]["craft"]], at=-40)
        self.statuses[-1]["reply"]["retired"] = [f"craft-{self.saves[0]['craft']:03}"]

    def an_ais_report_dropped(self):
        self._add({"kind": "heard", "at": 5, "reports": [[0, 1]]})

    def seven_seconds_of_ais_doubled_by_two_restarts(self):
        self.record[:] = [e for e in self.record if e.get("what") not in ("cut", "lost disk")]
        reports = [[0, t] for t in range(7)]
        for report in reports:
            self._add({"kind": "heard", "at": self.calm["sent"], "reports": [report]})
        for batch in sorted({put["batch"] for put in self.saves})[:2]:
            self._all("batch", id=batch)[0]["reports"] = reports

    def a_refusal_without_retry_after(self):
        self._add(self.saves[0], status=429, reply={"state": "refused", "error": "busy"})

    def a_good_batch_called_invalid(self):
        self._add(self.saves[0], status=422, reply={"state": "invalid", "error": "row 0"})

    def a_craft_that_cannot_save(self):
        self._add({"kind": "resumed", "sent": 1000, "at": 1020, "running": [0]})

    def a_batch_that_stays_pending(self):
        batch = self._add(self._all("batch")[0])["id"]
        self._add(self.saves[0], batch=batch, feed="another", status=0, reply={})


CAUGHT_BY = {
    "one_row_too_many": "exact counts",
    "a_batch_that_no_sensor_sent": "exact counts",
    "a_counted_batch_called_absent": "replies",
    "a_finished_round_that_lacks_a_batch": "exact counts",
    "patterns_that_do_not_sum": "exact counts",
    "a_batch_saved_on_two_feeds": "saved once",
    "two_batches_at_one_place": "saved once",
    "absent_after_saved": "saved once",
    "a_second_place_that_is_no_repeat": "saved once",
    "a_repeat_that_hides_a_batch": "exact counts",
    "a_lost_batch": "never lost",
    "a_read_behind_its_token": "tokens",
    "an_old_token_refused": "tokens",
    "a_read_without_its_own_batches": "own batches",
    "a_version_that_falls": "never backwards",
    "a_read_behind_an_event": "events",
    "an_event_of_a_stream_not_asked_for": "events",
    "a_last_event_that_never_came": "events",
    "a_velocity_off_by_a_hair": "equal digests",
    "another_digest_after_31_s": "agreement",
    "a_stream_held_back_after_settle": "settling",
    "a_fortieth_of_the_weight_missing": "statistics",
    "weight_missing_beside_batches_saved_without_a_place": "statistics",
    "a_wrong_lane": "velocities",
    "a_discard_that_took_nothing": "discard",
    "a_discard_that_took_later_rows_too": "discard",
    "a_retired_craft_that_saves": "retirement",
    "an_ais_report_dropped": "shared ais",
    "seven_seconds_of_ais_doubled_by_two_restarts": "shared ais",
    "a_refusal_without_retry_after": "replies",
    "a_good_batch_called_invalid": "replies",
    "a_craft_that_cannot_save": "saving",
    "a_batch_that_stays_pending": "progress",
}


@pytest.fixture(scope="module")
def kept():
    """One run of `brief`. Each run differs, and a doctoring must break the same promise always."""
    record = load(Path(__file__).with_name("brief.jsonl.gz"))
    assert not check(record).broken
    return record


def test_each_radio_has_its_own_time_on_air(kept):
    record = deepcopy(kept)
    for read in Doctor(record).statuses:
        read["reply"]["on_air"] = read["craft"] / 100
    assert not check(record).broken


@pytest.mark.parametrize("doctoring", CAUGHT_BY)
def test_a_doctored_record_is_caught(kept, doctoring):
    record = deepcopy(kept)
    getattr(Doctor(record), doctoring)()
    assert CAUGHT_BY[doctoring] in check(record).broken
