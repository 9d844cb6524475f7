"""The sensor of a modelled craft, for `air_channel.py` and `radio_model.py`."""


class Sensor:
    """Sends one batch at a time. A subclass has `craft`, `later`, `on_saved` and `on_refused`."""

    def __init__(self):
        self.backlog, self.sending, self.feed = [], False, None

    def send_next(self):
        if self.backlog and not self.sending:
            self.sending = True
            if self.feed is None:
                self.craft.open_feed(self.opened)
            else:
                self.craft.submit(*self.feed, None, self.answered)

    def opened(self, feed):
        self.feed = feed and (feed, 1)
        if not feed:
            self.on_refused()
        self.later(0.001 if feed else 0.2, self.resume)

    def answered(self, outcome):
        feed, number = self.feed
        if outcome.state == "saved":
            self.on_saved(self.backlog.pop(0), feed.stream, outcome.n)
            self.feed = feed, number + 1
        elif outcome.state in ("absent", "pending"):
            # A batch can wait for a keeper that is off. A real sensor goes on with a new feed.
            self.feed = None
            del self.backlog[: outcome.state == "pending"]
        self.later(0.001 if outcome.state in ("saved", "absent") else 0.2, self.resume)

    def resume(self):
        self.sending = False
        self.send_next()
