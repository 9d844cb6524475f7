"""The sensor of a modelled craft, for `air_channel.py` and `radio_model.py`."""

from functools import partial

from wakemap.replication import MOST_IN_FLIGHT


class Sensor:
    """Sends batches as they come. A subclass has `craft`, `later`, `on_saved` and `on_refused`."""

    def __init__(self):
        self.in_flight = {}
        """When each batch came, by its feed and number."""
        self.on_boot()

    def on_boot(self):
        """As `wakemap.client` does, it repeats one call in doubt, and the rest after that one."""
        self.backlog, self.doubted = [], [*self.in_flight]
        self.feed, self.number, self.opening = None, 0, False
        if self.doubted:
            self.later(0.25, partial(self.call, *self.doubted.pop(0)))

    def send_next(self):
        if self.backlog and self.feed is None and not self.opening:
            self.opening = True
            self.craft.open_feed(self.opened)
        while self.backlog and self.feed and len(self.in_flight) < MOST_IN_FLIGHT:
            self.number += 1
            self.in_flight[self.feed, self.number] = self.backlog.pop(0)
            self.call(self.feed, self.number)

    def call(self, feed, number):
        done = partial(self.answered, feed, number)
        self.craft.submit(feed, number, None, done, skips=feed != self.feed)

    def opened(self, feed):
        self.feed, self.number, self.opening = feed, 0, False
        if not feed:
            self.on_refused()
        self.later(0.001 if feed else 0.2, self.send_next)

    def answered(self, feed, number, outcome):
        if outcome.state == "saved":
            since = self.in_flight.pop((feed, number))
            if feed == self.feed:
                self.on_saved(since, outcome.stream, outcome.n)
            while self.doubted:
                self.later(0.001, partial(self.call, *self.doubted.pop(0)))
            self.later(0.001, self.send_next)
        else:
            self.later(0.2, partial(self.call, feed, number))
