# Scoring the present ahead

**Problem.** The present of 0.3.0 had a rule for each simulated case, and on real traffic it was worse
than `period=all`. So we first built one score, `wakemap score --file FILE --ahead`: feed three hours,
predict the next half hour, and repeat. Its first run, on the New York week with 12 craft, showed more
than was known. 0.3.0 expected 12 vessels at night and 14 at rush hour, and in its first two steps
1,318 and 5,255.

| 54 steps | 0.3.0 | Its long run | Now | The long run |
|---|---|---|---|---|
| Error in vessels, RMS | 737 | 9.4 | 3.6 | 9.4 |
| Places, nats a row | -4.025 | -4.003 | -3.863 | -3.915 |
| Velocities, nats a row | -3.904 | -3.867 | -3.906 | -3.927 |
| Error in speed, m/s | 2.19 | 2.15 | 1.79 | 1.81 |
| Rows 2 m/s worse; that lose their flow | 1.7%; 1.2% | | 0.4%; 0.3% | |

The two long runs differ because the posterior and the learner changed too.

Through 12 real craft the error in vessels was 3.9 for 9.5. In `benchmarks/real_week.py`, seven loads of the week all offered both directions of
the East River at five places, and 24 to 26 kn for the Rockaway ferry. After the weekend's gap, under 1% of
rows were worse or lost. Ten minutes after going live, 1.6% were worse and 0.1% lost.

## Traffic: a credibility model

A pulse of a piece holds a fraction of a vessel, so 0.3.0's test of three standard deviations never
passed. But traffic moves together. Now the usual traffic is corrected for the harbour, then each
pattern, then each piece: `expected += z (seen - expected)`, with `z = n / (n + k)` for n vessels.

The k were fitted on Tuesday to Thursday and Saturday. The other three days were held out. The measure
is the Poisson log likelihood of the next half hour's places and velocities, in nats a vessel over the
long run, with a cheap stand-in for the footprints. *Files* are three hours each, with sectors cut anew;
*live* has fixed sectors and ten-minute batches.

| Corrections | Files, fitted | Held out | Live, fitted | Held out |
|---|---|---|---|---|
| The harbour alone, by the fast pulse | 0.265 | 0.366 | 0.262 | 0.467 |
| All five (k = 1, 3, 1 slow; 40, 2 fast) | 0.316 | 0.436 | 0.327 | 0.560 |
| Without the harbour's slow one | 0.308 | 0.443 | 0.316 | 0.538 |
| Without the pattern's slow one | 0.315 | 0.427 | 0.320 | 0.554 |
| Without the piece's | 0.293 | 0.394 | 0.305 | 0.521 |
| Without the fast pulse | 0.311 | 0.437 | 0.317 | 0.547 |
| All five, the last with k = 8 (chosen) | 0.320 | 0.449 | 0.331 | 0.568 |

The harbour's level is four fifths of the gain, and the optimum is flat. The held-out days were looked
at while choosing among these rows, so they check the fitted k and not the choice of rows.

- A fast pulse for each piece gains 0.01 nats more. It was left out: on steady lanes it is Poisson noise.
- The pattern's slow correction gains little here. It is for a new lane in a year-old map, whose share
  is 0.43 on average. In one run it had 0.26 to 0.33 without, 0.30 to 0.36 with, and 0.34 to 0.41 in 0.3.0.
- With n = seen + expected, a lane that had been corrected to nearly nothing could fall no further. It
  kept 4% two hours after it reversed. So n counts the usual vessels too.

## Time: only what was watched

0.3.0 took every leap under eight days for time passing, and compared clocks between streams. Now a gap
is watched if it is under five minutes, or under 12 hours after the vessels were seen to leave. Any
other leap is an outage, in which nothing fades. Each row fades by its own time, so the size of a
batch no longer matters to the traffic.

Summaries alone cannot tell a live feed that is two hours behind from a stream that ended two hours
ago. But a fold already gets the fleet's latest time, for its stamps. So a stream of short batches says
how far it lags, and a reader takes the shorter of the raw and the corrected silence. Nobody has to know
which clock is right. The lag and the last outage are three spare fields of REST's record, so the format
stayed, and they cost nothing while they do not change.

| Considered, not built | Why not |
|---|---|
| Silence counted in the harbour's vessels, not in seconds | A lane that closes where it was the only traffic would never be dormant |
| A logical clock shared by the fleet | Craft load a file at different paces, and catching up compounds |
| The median of the streams' times | Most streams may have ended, and two feeds have no majority |

## Silence: one function

`patience_s` is twice the longest silence, at least 30 minutes, and more for a flow of under 32 passes.
It judges a pattern, a stream's odd vessels, a piece and a cell. It replaces the paused traffic, the
stragglers, the floor of 2%, and the allowance for wrong clocks in fleets of 16.

- **Waiting for 32 missed vessels** looked principled, and was landed first ("Make the present one
  credibility model, in watched time"). With 32, 12 or 4, New York scored the same to three decimals.
  But a lane of 12 vessels an hour took 4 hours to close, for 0.3.0's one. So it went.
- **Dormant cells were the cause of the lost flows.** 11 to 22% of New York's cells slept, since a batch
  of two hours dates all its cells alike, and so they "fell silent together". Now a cell has its
  component's patience first, and a new one counts its batch's length as a silence: 1% sleep. Lost rows
  after the weekend fell from 3.5% to under 1%.
- A threshold of 30 km of track, for 15, left a thin lane's scatter on the map: 775 points for 20.

## Speed

The Gaussian process stayed. On New York it now finds no change at all, in 1,055 fits. We expected the
new test to be the cause, in which a vessel adds at most one to the squared score. It is not: without it
there is none either. The pulses count vessels better, and that is enough. The test stays for tidy lanes,
where three slow vessels would pass.

In a tide (12 craft, seeds 8101 to 8104, at 600 and 1,200 s) the error's geometric mean is 0.30 m/s for
0.3.0's 0.32. On a lane of 12 vessels an hour, a test that asked for eight vessels missed a slowing by 15%
on one seed in three; it now asks for four.

## Wrong guesses

- The fast pulse was at least a ninth of a vessel for whatever a batch had seen. In long batches that
  added nine vessels to the harbour.
- A slack of two minutes for clocks counted a takeover's vessels twice for as long. It is now two of the
  stream's batches.
- Gaps of 15 minutes were first taken as watched. One batch six minutes ahead then stalled the clock.
- A piece that is made of earlier rows began at its move, and the join trusted it less. One world of 87
  had six times the error.

## Cost

Steps on the New York week, in batches of 10 s: 21.0 bytes for 0.3.0's 22.4. On simulated worlds they are
the same. A fold takes about 0.1 ms longer. The code is some 140 lines longer, with as many constants.
