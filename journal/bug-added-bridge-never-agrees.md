# A new craft that was the only link joined nothing

One cause and one fix with [the busy bridge](bug-busy-bridge-hides-its-side.md).
