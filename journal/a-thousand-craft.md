# A thousand craft, on several machines

## The question

1,000 real craft [last ran](separate-machines.md#1000-craft-with-events-that-wait) several releases ago. Saving, storage and reads have been rewritten since.
300 standing craft with 20 operators take 18 of one machine's 32 cores, so 1,000 with 40 should take about 100. One machine cannot answer these:

1. Among 1,000 craft with full sensors and 200 queries a second, is a point's p99 within 80 ms, and is a batch in every answer within 8 s?
2. Do the promises hold at that size when whole machines lose power, and so lose what was not synced? `kill -9` keeps the page cache.
3. A destroyed machine takes dozens of disks at once, and a batch is saved on three. Can all three be on it?
4. Does a partition of ten minutes heal under load?

The plan is 25 machines of eight cores with 40 craft each, and two more for the clients, for under an hour. That leaves room for machines that are half as fast as ours.
