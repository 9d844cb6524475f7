# The card of a busy craft at the edge never left it

One cause and one fix with [the busy bridge](busy-bridge-hides-its-side.md).

The first script now rounds its wait down to 0.0 s, and reads that as no save. With a floor of 0.1 s it passes.
