# Names and headers

## The problem

With landings and returns cut down, 19 of the 51 kbit/s on the busiest channel among 300 patrols were not news: 10.4 went on the 58 bytes around each frame, and 8.5 on saying which version each step starts from.
And changes that had halved the load in the model had gained nothing among young real craft, with no way to tell why.

## Counting first

Each craft now counts what it broadcasts, by what it is for (`spread/itemise.py`). The model and `wakemap bench` both use those counts. The bench adds up the craft in range of each place, second by second,
and its sum is within about 4% of what the emulated air has carried.

These are 300 real craft, in kbit/s on the busiest channel. Each column is one run, with exact counts. *Before* is the first commit that counted, which already settled landed craft later.
*After* has the new code for names, rarer pulses and body format 6, but neither short frames nor the dictionary.

```sh
wakemap bench --craft 300 --world patrol --range-km 5 --loss 0.1 --kbit 300 --operators 0 --no-maps --seed 185402 \
  --cold-start --seconds 150 --warm-up 60    # or: --age 0.17 --seconds 125 --warm-up 45
```

| Part | First minute: before | After | 60 to 150 s: before | After | Ten minutes old, before: first 45 s | 45 to 125 s |
|---|---|---|---|---|---|---|
| Detail | 14.0 | 19.5 | 16.5 | 12.3 | 27.6 | 12.4 |
| Cards, with the first heads that are deflated beside them | 22.0 | 19.8 | 1.6 | 1.4 | 2.8 | 1.7 |
| Headers | 13.9 | 14.1 | 10.7 | 8.5 | 11.8 | 9.8 |
| Names, full names and words | 9.9 | 9.5 | 9.0 | 7.4 | 15.9 | 9.9 |
| Wholes and leaps, mostly for take-offs | 7.9 | 4.5 | 7.3 | 11.4 | 0.2 | 3.5 |
| Listings, offers and asks | 9.7 | 9.6 | 3.3 | 3.1 | 9.0 | 2.7 |
| Saves and acknowledgements | 6.4 | 6.6 | 5.4 | 3.8 | 10.6 | 6.7 |
| Bodies for new keepers | 1.3 | 1.9 | 0.3 | 0.2 | 2.3 | 0.6 |
| Counts | 2.7 | 2.9 | 3.1 | 2.9 | 2.3 | 3.1 |
| Greetings and lists of neighbours | 1.8 | 1.8 | 2.1 | 0.4 | 1.6 | 0.4 |
| **All, by the air's own count** | **86** | **88** | **59** | **52** | **85** | **51** |
| The median channel | 67 | 67 | 40 | 36 | 65 | 35 |
| The busiest craft, on the air | 4.0% | 3.9% | 3.2% | 3.2% | 4.5% | 2.4% |
| Delay at the p99, s | 26 | 22 | 10.4 | 10.3 | 26 | 10.2 |

The busiest channel is not the same place in each column. The fleet that was ten minutes old refused 19 batches in its first 45 s.

**We had suspected saves to changing keepers, crowded crossings and exchanges of keys, and in this world it is none of them.** New keepers take under 1 kbit/s once the fleet runs, and no key is exchanged until a craft is retired.
A young fleet's load is its detail, and the whole summaries for craft that take off. Its first minute is dear because every craft's card and first head must reach all others.
The world `patrol` has a third of the rows of `fields12`, where the model shows far larger saves.

**Day-old craft and craft that change sector were not measured among 300.** Ageing those by a day took six to eight minutes on 32 cores, where we had allowed for five, and that run and the two after it were cut off.
These are 32 real craft instead, from 45 to 165 s, with seed 185403 and one run each. So small a fleet saves more often, relays far less, and settles its landed craft at once.

| Part | Day-old patrols | Changing sector, eight hours old |
|---|---|---|
| Headers | 13.9 | 14.1 |
| Saves: the boot's piece | 5.8 | 9.9 |
| Saves: the head | 2.0 | 6.7 |
| Saves: the rest, and acknowledgements | 6.5 | 7.2 |
| Bodies for new keepers | 0.9 | 6.1 |
| Settlings | 2.5 | 7.0 |
| Detail and counts | 2.3 | 6.0 |
| Names, full names and words | 4.3 | 4.0 |
| Leaps, listings and asks | 3.4 | 2.7 |
| **All** | **42** | **65** |

So new keepers do matter once craft change sector. In the 45 s after all had booted, their bodies took 34 of 126 kbit/s, and 110 batches were refused at least once. The day-old patrols refused 28 then.

## Names

We recorded 10,379 groups of brief records among 300 day-old patrols in the model, with what their readers held. A group has 20 records, and 62% of steps have nothing but their first byte.

| Bytes of a group, beside its steps | Before | Now | Floor of this way of naming |
|---|---|---|---|
| Day-old patrols, on which the odds were fitted | 54.4 | 45.8 | About 43 |
| Patrols ten minutes old | 52.3 | 43.6 | |

The floor is 8 bytes for the checksum and the tag, 12.4 for five low bits each, 13 for which streams they are, and 10 for the steps' number, sizes and kinds.
The old code was Rice's, by columns. Each column had a header, five random bits took five and a half, and one heartbeat among the heads put a gap of 131,072 into the column of gaps.
Now one integer holds the group, with fixed odds (`spread/digits.py`). Reading a group takes about 100 µs for 60, which is under 1 ms a second.

By itself, over 240 s of the model (seed 201), that took names and words from 7.4 to 6.1 kbit/s, and the load from 63 to 59. The rest of that fall is within the runs' noise, as is the delay's p99: 13.6 s before, and 16.6 after.

**Ordinals were not built.** A step starts from the version that its reader holds in 27% of cases, and from one of the two before it in nearly all others. So two bits would do for five, and gain about 1.1 kbit/s.
But a craft that has just booted or is far behind has no log in which to count steps. It could read no group, just when it most needs to [follow the streams](frames-that-stand-alone.md#the-design).
The checksum stays at six bytes: with four, a fleet could apply a step to a wrong version every few years.

## The envelope

| Option | Bytes saved | Verdict |
|---|---|---|
| A tag of 8 bytes, as in Wi-Fi | 8 | No. AES-GCM-SIV cannot be cut, and CCM gives the text away when a snapshot repeats a nonce |
| A shorter counter in every frame | 3 | No. A boot would draw an earlier boot's name about twice a month in a fleet, and go unheard |
| One byte of the counter, once a boot is met | 8 in seven frames of eight | No. A neighbour that has missed 256 frames could not read the next |
| **Three bytes of it** | 6 in seven frames of eight | Chosen. [The argument](details/security.md#radios) is unchanged, since the cipher takes the whole nonce |

Strangers must first draw a long frame from each other, which can add a beat to a meeting. An added craft that has no key yet hears few long frames, so it waits its full 8 s and joins in about ten.
It would otherwise draw a rival key, and half the time make the whole fleet change.

## Without IP and UDP

Raw Ethernet frames save 27 bytes each. They need `CAP_NET_RAW` at both ends, which the service lacks on purpose, and they pass by the firewall. So `--raw-frames` is an option.
Using them whenever the process may would have flattered every benchmark that runs as root.

A craft that lacks the capability hears no raw frame, so its neighbours fall back to IP. If every packet by IP caused that, one such craft would turn the whole fleet. So a craft that only obliges others sends from another port.

| 30 real patrols, 20 to 50 s after a cold start (seed 185401) | Headers | Load | On the air | Delay, s |
|---|---|---|---|---|
| Before | 14.0 | 45.0 | 1.73% | 4.6 |
| Short frames | 12.9 | 43.4 | 1.77% | 4.7 |
| And `--raw-frames` | 6.6 | 37.1 | 1.46% | 5.0 |

Each row is one run, and the second also has the new names and other changes of that day. **A raw frame counts with its whole payload, and without its Ethernet header,** as an IP packet does.
Among 300 craft, which send about 20 frames a second on a channel, the two should gain 0.8 and 4 kbit/s. That is arithmetic, and no such fleet has run with raw frames.

## Cards and first heads

These go several to a part, deflated. Five items are too few for deflate to learn from, so it now has a preset dictionary of one card and one head's chain.
In a cold start of 100 in the model, that took a part's deflated bytes from 138 to 102, beside 37 for its versions. The model's addresses are like the dictionary's, so other fleets gain a few bytes less.

## Not built

- **A leap's fields in columns** would save about 8 of a leap's 200 bytes.
- **Skipping a beat that has little to say.** A quarter of groups have under eight records, but most frames also carry a save or an acknowledgement. We estimate under 1 kbit/s, and it adds delay.
- Lists of neighbours take 0.2 kbit/s, and greetings as little once a fleet has met.
