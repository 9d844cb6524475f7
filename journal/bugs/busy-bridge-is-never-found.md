# An outpost behind a busy gateway was on no other map

One cause and one fix with [the busy bridge](busy-bridge-hides-its-side.md).
