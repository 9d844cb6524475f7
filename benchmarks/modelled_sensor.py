"""The sensor of a modelled craft, for `air_channel.py` and `radio_model.py`."""

from functools import partial

from wakemap.replication import MOST_IN_FLIGHT


class Sensor:
    """Sends batches as they come. A subclass has `craft`, `later`, `on_saved` and `on_refused`."""

    def __init__(self):
        self.backlog, self.in_flight = [], 0
        self.feed, self.number, self.opening = None, 0, False

    def send_next(self):
        if self.backlog and self.feed is None and not self.opening:
            self.opening = True
            self.craft.open_feed(self.opened)
        while self.backlog and self.feed and self.in_flight < MOST_IN_FLIGHT:
            self.number, self.in_flight = self.number + 1, self.in_flight + 1
            self.call(self.feed, self.number, self.backlog.pop(0))

    def call(self, feed, number, since):
        self.craft.submit(feed, number, None, partial(self.answered, feed, number, since))

    def opened(self, feed):
        self.feed, self.number, self.opening = feed, 0, False
        if not feed:
            self.on_refused()
        self.later(0.001 if feed else 0.2, self.send_next)

    def answered(self, feed, number, since, outcome):
        if outcome.state == "saved":
            self.on_saved(since, outcome.stream, outcome.n)
            self.in_flight -= 1
            self.later(0.001, self.send_next)
        else:
            self.later(0.2, partial(self.call, feed, number, since))
