# A returning bridge took over a minute on a lossy radio

One cause and one fix with [the one-way neighbours](one-way-neighbours-starve-bridge.md).
