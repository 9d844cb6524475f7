# A new craft that was the only link joined nothing

One cause and one fix with [the busy bridge](busy-bridge-hides-its-side.md).
