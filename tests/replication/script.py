"""The verbs that scenarios add to `Fleet`. The checker watches every step of every scenario.

A scenario makes faults, and the calls of clients. It names nothing inside the core.
"""

from dataclasses import replace

import pytest

from wakemap.lab.dst import toy
from wakemap.lab.dst.answers import answer
from wakemap.lab.dst.checker import Call, counted, mapped
from wakemap.lab.dst.clients import Reader, put
from wakemap.lab.dst.fleet import Fleet


def all_in_range(a, b):
    return True


LINKS = pytest.mark.parametrize("in_range", [None, all_in_range], ids=["links", "radios"])


class Script(Fleet):
    """A settled fleet, in which `origin` has saved batch 1 of `feed`.

    `keepers` are three craft, first those that had it when it was saved. The rest are `others`.
    """

    def __init__(self, size=4, in_range=None, **options):
        super().__init__(size, in_range=in_range, **options)
        self.seeds = size
        self.settle()
        self.wait(1)  # For all cards.
        self.origin, self._batch_at = self.hosts[0], {}
        self.feed = self.open()
        assert self.put(self.feed, 1) == "saved"
        self.wait(0.05)
        holders = self.checker.holders(self._batch_at[self.feed, 1])
        rest = sorted(self.hosts[1:], key=lambda host: host.me not in holders)
        self.keepers, self.others = rest[:3], rest[3:]
        self.settle()

    def wait(self, span_s):
        self.clock.run(span_s)

    # Calls, at `origin` unless another host is given.

    def open(self, host=None, within_s=8):
        feeds = []

        def opened():
            if not feeds or feeds == [None]:
                feeds[:] = ["asked"]
                (host or self.origin).step(lambda c: c.open_feed(lambda f: feeds.__setitem__(0, f)))
            return feeds[0] not in (None, "asked")

        assert self.clock.run_until(opened, within_s)
        return feeds[0]

    def send(self, feed, number, host=None, skips=False):
        """Makes the call. A feed and number always carry the same batch."""
        if (feed, number) not in self._batch_at:
            self._batch_at[feed, number] = next(self.batches)
        call = Call(self._batch_at[feed, number], feed, number, skips)
        return put(host or self.origin, self.checker, call, lambda _: None)

    def put(self, feed, number, host=None):
        """Makes the call, and stops the clock at its reply."""
        call = self.send(feed, number, host)
        assert self.clock.run_to(lambda: call.outcome, 10.5 if self.network.in_range else 3)
        return call.outcome.state

    def decide(self, feed, number, host=None, within_s=15):
        """Repeats the call for as long as it is pending or refused."""
        end = self.clock.now + within_s
        while (state := self.put(feed, number, host)) in ("pending", "refused"):
            assert self.clock.now < end, f"still {state}"
            self.wait(0.25)
        return state

    def fresh(self, batches=1, host=None):
        """Saves so many on a new feed, and returns that."""
        feed = self.open(host, within_s=15)
        for number in range(1, batches + 1):
            assert self.decide(feed, number, host) == "saved"
        return feed

    def ready(self, host, within_s=3):
        return self.clock.run_until(lambda: host.craft.ready, within_s)

    def read(self, host, reader=None):
        """The reader, with its new token, or None for a 503."""
        reader = reader or Reader(self.checker)
        answers = reader.answers
        reader.read(host)
        return reader if self.clock.run_to(lambda: reader.answers > answers, 2) else None

    def counted(self, host):
        return answer(host.craft).batches

    def awaited(self, host):
        return [other for other in self.hosts if other.me in host.craft.face.awaited()]

    # Faults.

    def limit(self, **limits):
        """For each craft, from its next boot on."""
        for host in self.hosts:
            host.limits = replace(host.limits, **limits)

    def stop(self, *hosts):
        for host in hosts:
            host.crash()

    def start(self, *hosts):
        for host in hosts:
            self.boot(host)

    def on_island(self, hosts, batches=1, host=None):
        """Saves with only these in reach, and returns the feed. The cut still stands."""
        self.partition([host or self.origin, *hosts])
        return self.fresh(batches, host)

    def fly(self, flights=3, batches=2):
        """The origin boots so often, and saves so many each time."""
        for _ in range(flights):
            self.restart(self.origin)
            self.fresh(batches)
            self.wait(1)

    def copies(self):
        """Of all disks, once the running craft agree."""
        self.settle()
        for host in self.hosts:
            host.write_checkpoint()
        return {host: self.backup(host) for host in self.hosts}

    def put_back(self, copies, as_images=False, off=()):
        """Restores all but those that are `off`, which keep their own disks and stay stopped."""
        self.stop(*copies)
        restored = [host for host in copies if host not in off]
        for host in restored:
            (self.restore if as_images else self.restore_files)(host, copies[host])
        self.start(*restored)

    def move_folders(self, *hosts):
        for host in hosts:
            self.move_folder(host)
        self.start(*hosts)

    def lose_disks(self, *hosts):
        for host in hosts:
            self.wipe(host)
        self.start(*hosts)

    def retire_all(self, hosts, told=None, stolen=False):
        """Through a running craft that stays."""
        told = told or next(h for h in self.serving[::-1] if h.craft and h not in hosts)
        for host in hosts:
            self.retire(host.me, told, stolen)
        self.wait(0.01)  # The command returns once that craft has the roster on its disk.

    def write_off(self, *hosts, told=None):
        """As the manual says of craft that have sunk: they will never hand over."""
        self.sink(*hosts)
        self.retire_all(hosts, told, stolen=True)

    def agree(self):
        """Waits until all count the same, also those whose reads await a hand-over."""
        running = [host for host in self.serving if host.craft]
        assert self.clock.run_until(lambda: len({answer(h.craft).digest for h in running}) == 1, 30)

    def sink(self, *hosts):
        for host in hosts:
            self.destroy(host)

    def end(self, batches, on_the_map=None):
        """Heals the network. Every running craft must count so many, and have them on its map."""
        self.mend()
        running = [host for host in self.serving if host.craft]
        due = batches, batches if on_the_map is None else on_the_map

        def found():
            reads = (answer(host.craft) for host in running)
            return {(counted(read).bit_count(), mapped(read).bit_count()) for read in reads}

        self.clock.run_until(lambda: found() == {due} and not self.unsettled(), 30)
        assert not self.unsettled(), self.unsettled()
        for span_s in 0, 2:
            self.wait(span_s)
            assert found() == {due}, f"counted and on the map: {found()}, in place of {due}"


def with_short_window(size, in_range=None, **options):
    """A head then carries three boots, and a page has two."""
    return Script(size, in_range, codec=replace(toy.CODEC, window=27), **options)


def forget(s, kinds, hosts):
    """They lose all pages (`p`), or all pieces."""
    s.stop(*hosts)
    for host in hosts:
        prefixes = tuple(f"cold/{letter:x}" for letter in kinds.encode())
        kept = {key: its for key, its in host.disk.records.items() if not key.startswith(prefixes)}
        shelf = {key: its for key, its in host.disk.shelf.items() if chr(key[0]) not in kinds + "s"}
        s.restore(host, replace(host.disk, records=kept, kept=0, shelf=shelf))
    s.start(*hosts)


def beside_a_lost_page(batches, in_range=None):
    """Six boots are only on craft that are off and have lost their pages. The origin is blank.

    Two craft are restored to before those boots. They will refuse reads, having shown that past.
    """
    s = with_short_window(6, in_range)
    s.settle(finely=True)
    old, s.restored, s.away = s.copies(), s.hosts[1:3], s.hosts[3:]
    s.fly(6, batches)
    s.wait(70)  # Until no keeper holds an earlier head, from which pages could be made.
    s.with_pages = {s.away[0]: s.copies()[s.away[0]]}
    forget(s, "p", s.away)
    s.stop(*s.hosts)
    s.put_back({host: old[host] for host in s.restored})
    s.lose_disks(s.origin)
    return s


def told(s, feed, number):
    """The origin's reply at once, which the checker does not see, since it allows no `unknown`."""
    replies = []
    s.origin.step(lambda craft: craft.submit(feed, number, next(s.batches), replies.append))
    assert replies
    return replies[0].state
