"""A deterministic simulation of the production replication core, replayable by seed.

world       the clock and the network
toy         bodies that list their batches
hosts       a craft's process and its disk
answers     what a client would get from a craft
clients     sensors and readers
checker     the promises
lost_pages  which calls a page that is on no disk puts in doubt
fleet       all of those together, and what can be done to them
plans       such things as data, to store, replay and shrink
planner     draws a storm's plan from a seed
faults      the verbs of that plan
storm       plays it, heals the fleet, and demands progress
discards    discards among calls in flight and bad disks; each row is held to its command
dating      which wrong verdicts of those no program could avoid
tangles     fleets on uneven links
flights     a fleet's working life, with a quarter always off
years       a long life, on the bodies of `tallies`, in which what is kept must level off
"""
