# The card of a busy craft at the edge never left it

One cause and one fix with [the busy bridge](bug-busy-bridge-hides-its-side.md).
