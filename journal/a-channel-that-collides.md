# A channel that collides

## The problem

Release 0.6.0 met its radio targets on two test beds, and both were too kind. Real craft ran on links where the kernel copied each frame at
once to all in range. The fast model had a channel with a rate, but its senders noticed each other at once, so only hidden ones
collided. It had a preamble of 300 µs, an endless queue, and no acknowledgements, retries or ARP.

An outside model of Wi-Fi HaLow showed what that hid: on 300 kbit/s, 300 real craft saved 8% of their batches and never agreed.
The project needed a channel of its own on which the same shows, for the fast model and for real craft alike.

## Options

| Option | For | Against |
|---|---|---|
| The kernel's queueing disciplines | No process of ours | They limit each link's rate. None shares a rate or collides |
| A carrier in C for real craft, and the Python model beside it | The cheapest in CPU | Two models, which would drift apart |
| **One model in Python, with a process that carries real frames across it** | The fast model and real craft cannot disagree | Twice the CPU, and it may fall behind |

The last was built: `lab/channel.py` is the model, `lab/carrier.py` the process, and `lab/shared_air.py` its owner. Falling behind turned out
not to matter. The kernel stamps each frame as it is sent, and the model runs on those stamps, so a late carrier only delivers late.
If a socket ever overflows, the run ends with an error instead of a wrong figure.

Two things kept it small.

- A waiting station has one timer. Whoever begins to send moves its neighbours' turns back, and a timer that fires early is set again.
  So the end of a frame wakes nobody.
- The radios stay `veth` pairs. Those leave UDP's checksum to the "hardware", so a frame that is read and written again would be dropped.
  The packet sockets therefore carry the kernel's offload header with each frame.

## Checks

`tests/lab/test_channel.py` holds it against Bianchi's saturation throughput (1, 5 and 20 senders, broadcast and unicast, within 4%), and
against the loss of two hidden senders.

It was also held against the outside model, through real sockets: 300 stations at random on 40 x 40 km, a range of 5 km, 300 kbit/s,
10% more loss, and the same Poisson traffic of 200-byte datagrams for 15 s. Each pair of figures is this project's, then the other's. They are single runs.

| Each station sends | Share that arrives | Time on the air, all stations, s | The carrier's cores, on a busy machine |
|---|---|---|---|
| 1.5 broadcasts a second | 0.806; 0.805 | 48.2; 48.2 | 0.23; 0.10 |
| 4 | 0.655; 0.655 | 126.7; 126.7 | 0.36; 0.18 |
| 10 | 0.343; 0.343 | 314.7; 314.7 | 0.51; 0.25 |
| 1 unicast, with ARP | 0.982; 0.981 | 84.3; 83.6 | 0.25; 0.07 |

With the radio protocol of 0.6.0, twelve real craft jam this channel from a cold start
(`wakemap bench --craft 12 --range-km 5 --loss 0.1 --kbit 300 --seconds 60 --cold-start`, one run, on three busy cores). In the first 20 s the busiest
channel carried 255 kbit/s and the busiest craft was on the air for 15% of the time. The median save took 32 s. The craft themselves
counted 14.5 kbit/s out where the channel counted 31.6: the rest is retries of handshakes, and ARP. Counts were exact.
Sixteen craft did not form a fleet within the launcher's 43 s.

## Left out

- A craft that is off still acknowledges unicasts and answers ARP, since its namespace remains.
- Interference beyond range is modelled (`disturbed`), but no command sets it yet. Such a sender spoils frames and is not sensed, which is the worse case.
- The fast model sends handshakes as broadcasts of their size, without retries or ARP. They are to leave the air altogether.
