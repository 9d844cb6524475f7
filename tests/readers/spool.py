"""What a `Recorder` needs of a backlog, in memory."""


class Spool:
    def __init__(self):
        self.on_trial, self.unread, self._entries, self._last = {}, 0, {}, 0

    def spool(self, entry, instead_of=0):
        self._last += not instead_of
        self._entries[number := instead_of or self._last] = entry
        return number

    def read(self):
        """The entries that have been released since the last call."""
        return [self._entries.pop(it) for it in sorted(self._entries.keys() - self.on_trial)]
