# Where the time goes

## The question

With 300 real craft on 32 cores, do craft compute, queue for a core, await the disk, or wait for each other? Which are last, and why?
It needs 32 cores that do nothing else, so it ran on one borrowed machine of that size.
