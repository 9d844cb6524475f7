"""Holds a record against the promises. It imports nothing of wakemap's.

A *place* is a stream and a number in it. A *view* is a reply's `version` and `finished`.
"""

import math
from bisect import bisect_left
from collections import Counter, defaultdict
from functools import cache
from itertools import accumulate, pairwise, product

AGREEMENT_S = 30
SETTLING_S = 10
_ROUNDING = 0.011
_STRAYS = 0.001
_DOUBLED_S = 3
_FLOATS = 1e-6
_STATES = {
    200: {"saved"},
    410: {"unknown"},
    429: {"refused"},
    503: {"pending", "refused"},
} | {status: {"invalid"} for status in (400, 413, 422)}
_OF_THE_ANSWERING_CRAFT = {"token", "craft", "unreachable", "retired", "on_air"}


@cache
def origin(stream):
    """The craft and the round."""
    return int(stream.partition("-")[0]), int(stream.partition(".")[2] or 0)


def place(put):
    return put["reply"]["stream"], put["reply"]["n"]


def rounds(view):
    """By craft: the round before which all is finished, and the batches in those."""
    finished = view.get("finished", {}).items()
    return {int(name.rpartition("-")[2]): (its["before"], its["batches"]) for name, its in finished}


class Floor:
    """The least that a view must hold to reflect all that was added."""

    def __init__(self, *views):
        self.version, self.rounds = {}, {}
        for view in views:
            self.add(view)

    def add(self, view):
        version = view["version"] if "version" in view else {view["stream"]: view["n"] or 0}
        for stream, n in version.items() - self.version.items():
            self.version[stream] = max(n, self.version.get(stream, 0))
        for craft, its in rounds(view).items():
            self.rounds[craft] = max(its, self.rounds.get(craft, its))

    def lacking(self, view):
        version, its = view["version"], rounds(view)
        short = {
            stream: (version.get(stream), n)
            for stream, n in self.version.items() - version.items()
            if version.get(stream, 0) < n
            and origin(stream)[1] >= its.get(origin(stream)[0], (0,))[0]
        }
        return short | {
            c: (its.get(c), r) for c, r in self.rounds.items() if its.get(c, (0, 0)) < r
        }


def of_this_release(entries):
    """An earlier one, in an upgrade, forgets in a crash what it has answered."""
    return [entry for entry in entries if not entry["old_release"]]


def differs(a, b):
    if isinstance(a, dict) and isinstance(b, dict):
        return a != b and (a.keys() != b.keys() or any(differs(a[k], b[k]) for k in a))
    if isinstance(a, list) and isinstance(b, list):
        return len(a) != len(b) or any(map(differs, a, b))
    if isinstance(a, float) and isinstance(b, float):
        return not math.isclose(a, b, rel_tol=0, abs_tol=_FLOATS * max(1, abs(a) / 1e3))
    return a != b


class Verdict:
    def __init__(self):
        self.broken, self.figures = defaultdict(list), {}

    def __str__(self):
        lines = [f"{name}: {figure}" for name, figure in self.figures.items()]
        for rule, cases in self.broken.items():
            lines += [f"BROKEN {rule}, {len(cases)} times", *(f"    {c[:400]}" for c in cases[:4])]
        return "\n".join(lines if self.broken else [*lines, "Every promise held."])


def check(record):
    judge = _Judge(record)
    for name in vars(_Judge):
        if name.startswith("rule_"):
            judge.rule = name.removeprefix("rule_").replace("_", " ")
            getattr(judge, name)()
    return judge.verdict


class _Judge:
    def __init__(self, record):
        self.verdict, self.rule = Verdict(), ""
        self.figures = self.verdict.figures
        self.by_id = {entry["id"]: entry for entry in record}
        self.of = defaultdict(list)
        for entry in record:
            self.of[entry["kind"]].append(entry)
        self.plan = self.of["plan"][0]
        self.reads = [read for read in self.of["read"] if read["status"] == 200]
        self.statuses = [read for read in self.reads if read["path"] == "/v1/status"]
        self.saves = [put for put in self.of["put"] if put["status"] == 200 and put["batch"]]
        told = {put["batch"] for put in self.saves}
        self.saves = [put for put in self.saves if put["reply"]["n"] is not None]
        self.saved = {put["batch"] for put in self.saves}
        self.unplaced = told - self.saved
        """Their places were forgotten before a reply got through."""
        self.first_saves = {put["batch"]: put for put in reversed(self.saves)}
        self.at_place = {place(put): put["batch"] for put in reversed(self.saves)}
        self.repeats = max(read["reply"].get("repeats", 0) for read in self.reads)
        self.all_seen = Floor(*(e["reply"] for e in self.saves + self.reads + self.of["event"]))
        self.in_doubt = self._find_doubts()
        self.retired = self._commanded("retire")
        self.figures["saved"], self.figures["reads"] = len(self.saved), len(self.reads)
        self.figures["faults"] = dict(Counter(fault["what"] for fault in self.of["fault"]))
        self.figures["kills"] = sum(len(f["craft"]) for f in self._faults("kill", "stop"))

    def fail(self, entry, text):
        where = f"entry {entry['id']}, {entry['at']:.1f} s, craft {entry.get('craft')}"
        self.verdict.broken[self.rule].append(f"{where} {entry.get('path', '')[:16]}: {text}")

    def _faults(self, *what):
        return [fault for fault in self.of["fault"] if fault["what"] in what]

    def _bad_disks(self):
        return self._faults("lost disk", "old disk", "damaged disk")

    def _commanded(self, word):
        done = [c for c in self.of["command"] if c["word"] == word and not c["status"]]
        return {craft: command for command in done for craft in command["craft"]}

    def _find_doubts(self):
        """Batches that may be counted, though no reply said `saved`."""
        states = defaultdict(set)
        for put in self.of["put"]:
            states[put["batch"], put["feed"], put["number"]].add(put["reply"].get("state"))
        return {
            batch
            for (batch, *_), seen in states.items()
            if batch and batch not in self.saved
            if "absent" not in seen and seen & {None, "pending", "unknown"}
        }

    def rule_replies(self):
        """Statuses and errors have the stated shapes, and a fleet accepts its own tokens."""
        sent = {put["path"] for put in self.of["put"] if put["batch"]}
        for call in self.of["put"] + self.of["read"] + self.of["feed"] + self.of["ask"]:
            status, reply = call["status"], call["reply"]
            if not status:
                continue
            if call["kind"] == "put":
                allowed = reply.get("state") in _STATES.get(status, ())
                allowed |= status == 409 and call["old_release"]
                allowed &= reply.get("state") != ("invalid" if call["batch"] else "saved")
            elif call["kind"] == "ask":
                allowed = reply.get("state") in _STATES.get(status, ())
                allowed &= status != 200 or call["path"] in sent
            else:
                allowed = status in (200, 201, 429, 503)
            if not allowed or (status >= 400 and not reply.get("error")):
                self.fail(call, f"{status} {reply}")
            elif status in (429, 503) and not call["retry_after"]:
                self.fail(call, "no Retry-After")
        self.figures["puts"] = dict(Counter(p["reply"].get("state") for p in self.of["put"]))

    def rule_saved_once(self):
        """A repeat names its batch's own place, or none. A second place counts in `repeats`."""
        calls = defaultdict(set)
        first_puts = {put["batch"]: put for put in reversed(self.of["put"])}
        for put in self.of["put"]:
            if put["status"] == 200 and put["batch"] and put["reply"]["n"] is None:
                first = self.first_saves.get(put["batch"], first_puts[put["batch"]])
                if first is put or (put["feed"], put["number"]) != (first["feed"], first["number"]):
                    self.fail(put, "only a repeat of a call may be told no place")
        for put in self.saves:
            first = self.first_saves[put["batch"]]
            if self.at_place[place(put)] != put["batch"]:
                self.fail(put, f"two batches are at {place(put)}")
            elif (put["feed"], put["number"]) != (first["feed"], first["number"]):
                self.fail(put, f"the batch was saved by entry {first['id']} too")
        if (second := len(self.at_place) - len(self.saved)) > self.repeats:
            self.fail(self.saves[-1], f"{second} second places, and {self.repeats} repeats")
        if self.repeats and not (self._bad_disks() or self.retired):
            self.fail(self.reads[-1], "there are repeats, though no craft has had two histories")
        self.figures["repeats"] = self.repeats
        for put in self.of["put"]:
            (seen := calls[put["batch"], put["feed"], put["number"]]).add(put["status"])
            if put["status"] in (200, 409) and seen >= {200, 409}:
                self.fail(put, "one call was both saved and absent")

    def rule_exact_counts(self):
        """A read counts each batch at its places once. An unnamed place holds a repeat, a batch in
        doubt, or one whose named place is in another history."""
        rows, unnamed = self._rows_by_stream()
        doubts = defaultdict(list)
        for batch in map(self.by_id.get, self.in_doubt):
            doubts[batch["craft"]].append(batch["rows"])
        self.figures["in doubt"], doubted = len(self.in_doubt), self._places_of_doubted()

        @cache
        def finished(craft, before, batches):
            its = [s for s in rows if origin(s)[0] == craft and origin(s)[1] < before]
            unseen = batches - sum(self.all_seen.version[s] for s in its)
            return sum(rows[s][-1] for s in its), sum(len(unnamed[s]) for s in its) + unseen, unseen

        @cache
        def possible(open_places):
            """As bits: the sums that so many of each craft's batches in doubt can have."""
            sums = 1
            for craft, places in open_places:
                by_count = [sums] + [0] * places
                for size in doubts[craft]:
                    for taken in range(places, 0, -1):
                        by_count[taken] |= by_count[taken - 1] << size
                sums = by_count[places]
            return sums

        for read in self.reads:
            reply, known, open_places = read["reply"], 0, Counter()
            its_rounds = rounds(reply)
            for stream, n in reply["version"].items():
                known += rows[stream][n]
                if unnamed[stream]:
                    open_places[origin(stream)[0]] += bisect_left(unnamed[stream], n + 1)
                if its_rounds and origin(stream)[1] < its_rounds.get(origin(stream)[0], (0,))[0]:
                    self.fail(read, f"{stream} is finished, and still in the version")
            for craft, its in its_rounds.items():
                its_rows, its_open, unseen = finished(craft, *its)
                known, open_places[craft] = known + its_rows, open_places[craft] + max(its_open, 0)
                if unseen < 0:
                    self.fail(read, f"craft {craft}'s finished {its} lacks {-unseen} batches")
            batches = sum(reply["version"].values()) + sum(n for _, n in its_rounds.values())
            batches -= reply.get("repeats", 0)
            if reply.get("batches", batches) != batches:
                self.fail(read, f"`batches` is {reply['batches']}, and the view has {batches}")
            if "measurements" in reply:
                rest, places = reply["measurements"] - known, tuple(sorted((+open_places).items()))
                if self.repeats:
                    sums, twice = self._sums_with_repeats(reply, open_places.total(), doubted)
                else:
                    sums, twice = possible(places), 0
                if rest + twice < 0 or not sums >> rest + twice & 1:
                    self.fail(read, f"{rest} rows beside the saved; unnamed places: {places}")
            if "patterns" in reply:
                counts = [reply["other"], *(p["measurements"] for p in reply["patterns"])]
                if sum(counts) != reply["measurements"] or min(counts) < 0:
                    self.fail(read, f"patterns and other sum to {sum(counts)}")

    def _places_of_doubted(self):
        """By batch, of those that are in doubt or were sent more than once."""
        sent = Counter(put["batch"] for put in self.of["put"] if put["batch"])
        found = {batch: set() for batch in sent if sent[batch] > 1 or batch in self.in_doubt}
        for at, batch in self.at_place.items():
            found.get(batch, set()).add(at)
        return {batch: its for batch, its in found.items() if its or batch in self.in_doubt}

    def _sums_with_repeats(self, view, unnamed, doubted):
        """As bits: the rows that its unnamed places can add. And those that it names twice."""
        sizes, twice, fresh = [], 0, unnamed - view.get("repeats", 0)
        for batch, places in doubted.items():
            times = sum(not Floor({"stream": s, "n": n}).lacking(view) for s, n in places)
            if times:
                twice, fresh = twice + (times - 1) * self.by_id[batch]["rows"], fresh + times - 1
            else:
                sizes.append(self.by_id[batch]["rows"])
        by_count = [1] + [0] * fresh
        for size, taken in product(sizes, range(fresh, 0, -1)):
            by_count[taken] |= by_count[taken - 1] << size
        return by_count[fresh] if fresh >= 0 else 0, twice

    def _rows_by_stream(self):
        """The known rows up to each place, and the places that no reply named."""
        past = {s: self.plan["past"].get(str(origin(s)[0])) for s in self.all_seen.version}
        first = Floor(*(r["reply"] for r in self.reads if r["at"] < self.of["batch"][0]["at"]))
        rows, unnamed = {}, {}
        for stream, length in self.all_seen.version.items():
            start, before = past[stream] if past[stream] and stream in first.version else (0, 0)
            at = {n: self.at_place.get((stream, n)) for n in range(start + 1, length + 1)}
            sizes = (self.by_id[batch]["rows"] if batch else 0 for batch in at.values())
            rows[stream] = [0] * start + list(accumulate(sizes, initial=before))
            unnamed[stream] = [n for n, batch in at.items() if not batch]
        return rows, unnamed

    def rule_tokens(self):
        for read in self.reads:
            for given in read["after"]:
                if lacking := Floor(self.by_id[given]["reply"]).lacking(read["reply"]):
                    self.fail(read, f"behind the token of entry {given}: {lacking}")
        for read in self.of["read"]:
            if read.get("last") and read["status"] != 200:
                self.fail(read, f"with all up, an old token gets {read['status']} {read['reply']}")
        self.figures["longest token"] = max(len(read["reply"]["token"]) for read in self.reads)

    def _behind(self, earlier):
        """The reads that do not reflect all `earlier` entries of the same craft."""
        floors, waiting = defaultdict(Floor), sorted(earlier, key=lambda entry: -entry["at"])
        for read in sorted(self.reads, key=lambda read: read["sent"]):
            while waiting and waiting[-1]["at"] < read["sent"]:
                floors[waiting[-1]["craft"]].add(waiting.pop()["reply"])
            if lacking := floors[read["craft"]].lacking(read["reply"]):
                yield read, lacking

    def rule_own_batches(self):
        """Old disks too: they are copies of the files, which a craft can tell."""
        for read, lacking in self._behind(self.saves):
            self.fail(read, f"lacks its own {lacking}")

    def _was_whole(self, since, until):
        """Whether all craft ran, uncut, for the last 20 s before `until`, or else since `since`."""
        off, cut, start = set(range(self.plan["craft"])), False, max(since + 0.5, until - 20)
        for fault in self.of["fault"]:
            if fault["at"] > start and (off or cut or fault["at"] > until):
                break
            if fault["what"] in ("start", "resume"):
                off -= set(fault["craft"])
            elif fault["what"] in ("cut", "heal"):
                cut = fault["what"] == "cut"
            else:
                off |= set(fault["craft"])
        return not off and not cut

    def rule_never_backwards(self):
        """No entry and no round falls between two reads at a craft, whatever befell it."""
        for read, lacking in self._behind(of_this_release(self.reads)):
            self.fail(read, f"fell: {lacking}")

    def rule_events(self):
        for read, lacking in self._behind(of_this_release(self.of["event"])):
            self.fail(read, f"behind an event: {lacking}")
        announced = defaultdict(Floor)
        for event in self.of["event"]:
            floor = announced[event["watch"]]
            if any(n <= floor.version.get(s, -1) for s, n in event["reply"]["version"].items()):
                self.fail(event, "an entry did not advance")
            if event.get("only") and event["reply"]["version"].keys() - set(event["only"]):
                self.fail(event, "it names a stream that was not asked for")
            floor.add(event["reply"])
        for calm in self.of["calm"]:
            events = [e for e in self.of["event"] if e["at"] < calm["at"]]
            reads = self._last_statuses(calm)
            last = {(e["craft"], *e.get("only", ())): e["watch"] for e in events}
            for (craft, *only), watch in last.items():
                if (read := reads.get(craft)) and read["status"] == 200:
                    told = Floor(*(e["reply"] for e in events if e["watch"] == watch)).version
                    held = read["reply"]["version"]
                    if any(held.get(s, 0) > told.get(s, 0) for s in only or held):
                        self.fail(read, "the watch has not told of all that this read holds")

    def rule_equal_digests(self):
        first, views = {}, {}
        for read in self.reads:
            reply = read["reply"]
            answer = {k: v for k, v in reply.items() if k not in _OF_THE_ANSWERING_CRAFT}
            other, theirs = first.setdefault((reply["digest"], read["path"]), (read, answer))
            if fields := [k for k in answer if differs(answer[k], theirs.get(k))]:
                self.fail(read, f"{fields} differ from entry {other['id']}, of the same digest")
            elif views.setdefault(reply["digest"], reply["version"]) != reply["version"]:
                self.fail(read, "another version has the same digest")
            weights = [candidate["weight"] for candidate in reply.get("candidates", ())]
            if weights and (abs(sum(weights) - 1) > 1e-5 or weights != sorted(weights)[::-1]):
                self.fail(read, f"the weights are {weights}")

    def _began(self, calm):
        """The last batch, fault or command."""
        times = [put["at" if put["status"] == 200 else "sent"] for put in self.of["put"]]
        times += [entry["at"] for entry in self.of["fault"] + self.of["command"]]
        return max(at for at in times if at < calm["at"])

    def _polls(self, calm):
        reads = [r for r in self.of["read"] if calm["sent"] <= r["sent"] and r["at"] <= calm["at"]]
        return [r for r in reads if r["craft"] in calm["running"] and not r["after"]]

    def _last_statuses(self, calm):
        return {r["craft"]: r for r in self._polls(calm) if r["path"] == "/v1/status"}

    def _may_refuse(self, calm):
        """After a bad disk, a craft answers only once each craft has been up."""
        if calm["whole"]:
            return set()
        return {
            f["craft"][0]
            for f in self._bad_disks()
            if f["at"] < calm["at"] and not self._was_whole_since(f, calm)
        }

    def _was_whole_since(self, fault, calm):
        moments = range(math.ceil(fault["at"]) + 20, int(calm["at"]), 5)
        return any(self._was_whole(at - 10, at) for at in moments)

    def rule_agreement(self):
        """From 30 s on, all running craft have one digest, and keep it."""
        for calm in self.of["calm"]:
            began, polls, may_refuse = self._began(calm), self._polls(calm), self._may_refuse(calm)
            polls = [r for r in polls if r["status"] == 200 or r["craft"] not in may_refuse]
            answers = [
                r["reply"] for r in polls if r["status"] == 200 and r["path"] == "/v1/status"
            ]
            digest = answers[-1]["digest"] if answers else ""
            astray = [r for r in polls if r["reply"].get("digest") != digest]
            last = max(astray, key=lambda read: read["sent"], default=None)
            took_s = max(last["sent"] - began, 0) if last else 0
            self.figures[f"{calm['name']}: last disagreed after, s"] = round(took_s, 1)
            if took_s > AGREEMENT_S:
                late = sorted({r["craft"] for r in astray if r["sent"] > began + AGREEMENT_S})
                said = last["reply"].get(
                    "error", "another digest" if last["status"] else "no reply"
                )
                self.fail(
                    last, f"{took_s:.0f} s into `{calm['name']}`: {said}; {len(late)} late: {late}"
                )
            asked = {r["craft"] for r in polls if r["sent"] > began + calm["watched_s"]}
            if unasked := set(calm["running"]) - may_refuse - asked:
                self.fail(calm, f"the record has no late read of {unasked}")

    def rule_never_lost(self):
        """With all up, every craft holds all that was ever saved or read."""
        for calm in self.of["calm"]:
            earlier = [
                e for e in self.saves + self.reads + self.of["event"] if e["at"] < calm["sent"]
            ]
            floor = Floor(*(entry["reply"] for entry in earlier))
            last = [read for read in self._last_statuses(calm).values() if read["status"] == 200]
            lacks = [(read, lacking) for read in last if (lacking := floor.lacking(read["reply"]))]
            if lacks and calm["whole"]:
                self.fail(lacks[0][0], f"{len(lacks)} craft lack some, this one {lacks[0][1]}")
            elif lacks:
                self.figures[f"{calm['name']}: streams short, with craft off"] = len(lacks[0][1])
        final = self.statuses[-1]["reply"]
        due = sum(self.by_id[batch]["rows"] for batch in self.saved | self.unplaced)
        if final["measurements"] < due + sum(rows for _, rows in self.plan["past"].values()):
            self.fail(self.statuses[-1], f"it counts fewer than the {due} rows that were saved")
        sizes = len(self.all_seen.version), len(final["version"]), len(final.get("finished", ()))
        self.figures["streams ever, streams at the end, craft with finished ones"] = sizes

    def rule_settling(self):
        for calm in self.of["calm"]:
            began = self._began(calm)
            held = [r for r in self._polls(calm) if r["reply"].get("holding_back")]
            took_s = max((read["sent"] - began for read in held), default=0)
            if calm["whole"] and not self.plan["radio"]:
                self.figures[f"{calm['name']}: last held back after, s"] = round(took_s, 1)
                if took_s > SETTLING_S:
                    self.fail(held[-1], f"streams are held back after {took_s:.1f} s")
        for read in self.statuses:
            held, may_lack = read["reply"].get("holding_back", 0), self._bad_disks() or self.retired
            if read["reply"]["totals"] if held else not (read["reply"]["totals"] or may_lack):
                self.fail(read, "`totals` and `holding_back` contradict each other")
        if trickled := [read for read in self.reads if "trickled_s" in read]:
            self.figures["held back before a trickle"] = trickled[0]["reply"]["holding_back"]
            self.figures["settled by it after, s"] = round(trickled[-1]["trickled_s"])
            if trickled[-1]["trickled_s"] > 600:
                self.fail(trickled[-1], "quiet streams are still held back after ten minutes")
        for command in self.of["command"]:
            if command["word"] == "settle":
                self.figures["`settle` took, s"] = round(command["at"] - command["sent"], 1)
                if self.statuses[-1]["reply"]["holding_back"]:
                    self.fail(self.statuses[-1], "streams are held back after `settle`")

    def rule_statistics(self):
        """The settled sums hold each saved row of the lanes once, at its weight of 1 s."""
        totals = self.statuses[-1]["reply"]["totals"]
        if not totals:
            return self.fail(self.statuses[-1], "in the end some rows are in no published sum")
        if not self.plan["weighed"]:
            return None
        least = most = 0
        times = sorted({t for entry in self.of["heard"] for _, t in entry["reports"]})
        gaps_s = {later: later - earlier for earlier, later in pairwise(times)}
        told = self.saved | self.unplaced
        for batch in map(self.by_id.get, told | self.in_doubt):
            if "reports" in batch:
                # A second more, as another craft's turn is a gap in each vessel's track.
                most += sum(gaps_s.get(t, 1) + 1 for _, t in batch["reports"])
            else:
                most += batch["rows"]
                least += batch["rows"] * (batch["id"] in told)
        weight = totals["cells"][0]
        self.figures["weight, and its bounds"] = round(weight), least, most
        if not least * (1 - _ROUNDING) <= weight <= most * (1 + _ROUNDING):
            self.fail(self.statuses[-1], f"the cells weigh {weight:.0f}, not {least} to {most}")

    def rule_velocities(self):
        """The map answers each craft's lane, and forgets a wrong sensor that is discarded."""
        wrong = {b["id"] for b in self.of["batch"] if b.get("wrong")}
        discarded = self._commanded("discard")
        tainted = {
            put["craft"]
            for batch, put in self.first_saves.items()
            if batch in wrong and put["sent"] > discarded.get(put["craft"], {"sent": 0})["sent"]
        }
        spill = 0.001 if tainted else 0  # A young map answers over a kilometre from any row.
        self.figures["craft that saved wrong rows after their discard"] = sorted(tainted)
        for read in (read for read in self.reads if "speeds" in read):
            points = zip(read["speeds"], read["reply"]["points"], strict=True)
            for craft, (speed, candidates) in enumerate(points):
                near = sum(c["weight"] for c in candidates if abs(c["vx"] - speed) < 0.15)
                backwards = sum(c["weight"] for c in candidates if c["vx"] < 0) > spill
                emptied = craft in discarded and craft in self.retired
                if craft not in tainted and (backwards or (near < 0.5 and not emptied)):
                    answer = [(c["weight"], c["vx"]) for c in candidates]
                    self.fail(read, f"craft {craft}'s lane runs at {speed}, not {answer}")

    def rule_discard(self):
        """What came before its craft heard is in `other`. In the lanes, what came after is not."""
        for read in self.reads:
            if not ((read.get("last") or read.get("idle")) and "other" in read["reply"]):
                continue
            early = {
                put["batch"]
                for craft, command in self._commanded("discard").items()
                for put in self.saves
                if put["craft"] == craft and put["at"] < self._hears(craft, command)[0]
            }
            rows = sum(self.by_id[batch]["rows"] for batch in early)
            if read["reply"]["other"] < rows:
                self.fail(read, f"`other` is {read['reply']['other']}; {rows} rows were discarded")
            if self.plan["weighed"] and (most := self._most_other()) is not None:
                self.figures["`other`, and its bounds"] = read["reply"]["other"], rows, most
                if read["reply"]["other"] > most:
                    self.fail(read, f"`other` is {read['reply']['other']}, of at most {most}")

    def _hears(self, craft, command):
        """Between which times. A retired craft learns nothing any more."""
        unheard = [entry["at"] for entry in self.of["unheard"] if craft in entry["craft"]]
        least = max([command["sent"] - 1, *unheard])
        if craft in self.retired:
            return least, math.inf
        if craft not in command["away"]:
            return least, command["at"] + 1
        return least, min(c["at"] for c in self.of["calm"] if c["whole"] and c["sent"] > least)

    def _most_other(self):
        discarded, most = self._commanded("discard"), 0
        for batch in map(self.by_id.get, self.saved | self.in_doubt):
            command = discarded.get(batch["craft"])
            taken = command and batch["at"] < self._hears(batch["craft"], command)[1]
            most += batch["rows"] * (1 if taken or "reports" in batch else _STRAYS)
        return round(most) if discarded else None

    def rule_retirement(self):
        """Judged from 30 s after the command, and on batches that were made after that."""
        for put in self.saves:
            command = self.retired.get(put["craft"])
            if command and self.by_id[put["batch"]]["at"] > command["at"] + AGREEMENT_S:
                self.fail(put, "a retired craft saved a batch")
        named = {int(name.rpartition("-")[2]) for name in self.statuses[-1]["reply"]["retired"]}
        if named != set(self.retired):
            self.fail(self.statuses[-1], f"the status names {named} as retired")

    def rule_shared_ais(self):
        """No report is lost, and none is doubled but near a fault."""
        batches = map(self.by_id.get, self.saved)
        counted = Counter(tuple(report) for b in batches for report in b.get("reports", ()))
        unsure = {tuple(r) for b in self.in_doubt for r in self.by_id[b].get("reports", ())}
        heard = {tuple(report): entry for entry in self.of["heard"] for report in entry["reports"]}
        if missing := [entry for r, entry in heard.items() if r not in counted and r not in unsure]:
            times = sorted({round(entry["at"]) for entry in missing})
            self.fail(missing[0], f"{len(missing)} reports were never counted, heard at {times} s")
        doubled = [heard[report] for report, times in counted.items() if times > 1]
        self.figures["AIS reports heard, doubled"] = len(heard), len(doubled)
        troubled = [fault["at"] for fault in self.of["fault"][1:]] + [
            c["sent"] for c in self.of["calm"]
        ]
        for entry in doubled:
            if all(abs(at - entry["at"]) > AGREEMENT_S for at in troubled):
                self.fail(entry, "a report was counted twice, far from any fault")
        if not self._faults("cut", "pause", "starve", "lost disk", "old disk", "damaged disk"):
            most_s = _DOUBLED_S * len(self._faults("kill", "stop", "kill feeds"))
            if (doubled_s := len({entry["id"] for entry in doubled})) > most_s:
                self.fail(doubled[0], f"restarts alone doubled {doubled_s} s, not {most_s}")

    def rule_saving(self):
        """With a quarter off, each running craft saves."""
        for span in self.of["resumed"]:
            savers = {put["craft"] for put in self.saves if span["sent"] < put["at"] <= span["at"]}
            if idle := set(span["running"]) - savers:
                self.fail(
                    span, f"{sorted(idle)} saved nothing in {span['at'] - span['sent']:.0f} s"
                )

    def rule_progress(self):
        """Once all are up, each batch gets its answer. No craft ends or fails, and no command."""
        unknown = {put["batch"] for put in self.of["put"] if put["status"] == 410}
        answered = self.saved | self.unplaced | unknown
        last_puts = {put["batch"]: put for put in self.of["put"]}
        for batch in self.of["batch"]:
            if batch["id"] in answered or batch["craft"] in self.retired:
                continue
            if "reports" not in batch:
                put = last_puts.get(batch["id"], batch)
                self.fail(put, f"never saved; the last reply was {put.get('reply')}")
        for trouble in self.of["trouble"]:
            self.fail(trouble, trouble["what"])
        for command in self.of["command"]:
            if bool(command["status"]) != command.get("cut_off", False):
                self.fail(command, f"`{command['word']}` said: {command['said']}")
        if not self.of["calm"] or not self.of["calm"][-1]["whole"]:
            self.fail(self.plan, "the run did not reach its end")
