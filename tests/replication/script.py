"""The few verbs that scenarios add to `Fleet`. The checker watches every step of every scenario."""

from unittest.mock import patch

from wakemap.lab.dst.clients import put
from wakemap.lab.dst.fleet import Fleet
from wakemap.lab.dst.world import is_kind
from wakemap.replication import wire

GOSSIP = (wire.News, wire.Push, wire.Published, wire.Fragment)
"""Every way by which a craft hears that something is published."""

skipping_no_rounds = patch("wakemap.replication.saving.roll._UNHEARD_ROUNDS", 0)
"""For a test: as if the history that a lost disk has forgotten had as many rounds as it skips."""


class Script(Fleet):
    """A settled fleet, in which `origin` has saved batch 1 of `feed` with its three `keepers`."""

    def __init__(self, size=4, in_range=None, **options):
        super().__init__(size, in_range=in_range, **options)
        self.settle()
        self.wait(1)  # For all cards.
        self.origin = self.hosts[0]
        self.feed = self.open(self.origin)
        self.keepers = [self.hosts[keeper] for keeper in self.feed.term.keepers]
        self.others = [host for host in self.hosts[1:] if host not in self.keepers]
        self._batch_at = {}
        assert self.put(self.feed, 1) == "saved"
        self.settle()

    def wait(self, span_s):
        self.clock.run(span_s)

    def open(self, host, within_s=8):
        feeds = []

        def opened():
            if not feeds or feeds == [None]:
                feeds[:] = ["asked"]
                host.step(lambda craft: craft.open_feed(lambda feed: feeds.__setitem__(0, feed)))
            return feeds[0] not in (None, "asked")

        assert self.clock.run_until(opened, within_s)
        return feeds[0]

    def send(self, feed, number, host=None):
        """Makes the call. A feed and number always carry the same batch."""
        batch = self._batch_at.setdefault((feed, number), next(self.batches))
        return put(host or self.origin, self.checker, batch, (feed, number), lambda _: None)

    def put(self, feed, number, host=None):
        """Makes the call and waits for its answer."""
        call = self.send(feed, number, host)
        for _ in range(3000):
            if call.outcome:
                return call.outcome.state
            self.wait(0.001)
        raise AssertionError("no answer in 3 s")

    def decide(self, feed, number, host=None):
        """Repeats the call for as long as it is pending or refused."""
        for _ in range(40):
            if (state := self.put(feed, number, host)) not in ("pending", "refused"):
                return state
            self.wait(0.25)
        raise AssertionError("never decided")

    def lose(self, *rules):
        """Each rule is (kinds of message, senders, receivers); None, or nothing, is any.

        With GOSSIP lost, a sensor is told without announcements, as after its craft's restart.
        """
        for host in self.hosts:
            if host.craft and any(rule[0] is GOSSIP for rule in rules):
                host.craft._saves._outlasts_two = lambda save: True

        def among(address, hosts):
            return hosts is None or any(host.address == address for host in hosts)

        def drops(source, target, message):
            return any(
                is_kind(message, kinds) and among(source, senders) and among(target, receivers)
                for kinds, senders, receivers in ((*rule, None, None)[:3] for rule in rules)
            )

        self.network.drops = drops

    def ready(self, host, within_s=3):
        return self.clock.run_until(lambda: host.craft.ready, within_s)

    def counted(self, host):
        return sum(summary.all_batches for summary in host.craft.replica.summaries.values())

    def end(self, batches):
        """Heals everything. Every craft must come to count this many batches."""
        self.mend()
        self.wait(4)
        self.settle()
        assert {self.counted(host) for host in self.serving if host.craft} == {batches}
