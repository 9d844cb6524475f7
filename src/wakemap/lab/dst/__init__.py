"""A deterministic simulation of the production replication core, replayable by seed.

world     the clock and the radio
hosts     a craft's process and its disk
clients   sensors and readers
checker   the promises
fleet     all of those together, and what can be done to them
storm     one seed's faults, the healing, and the demand for progress
flights   a fleet's working life, with a quarter always off
"""
