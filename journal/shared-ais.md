# Counting a vessel once when many craft hear it

**Problem.** AIS is a broadcast. With the documented set-up on every craft, each report was counted by each craft
in range. The counts were ten times too high, and the margins too tight.

Constraints: craft cannot reach one another's API, a saved row is never taken back, and every byte a second
that all craft publish costs about 14 kbit/s on the busiest channel.

| Design | Why not, or why |
|---|---|
| Readers down-weight streams that cover the same water | The counts stay tenfold, ten streams still step, and two radars over one lane look the same as one AIS heard twice |
| Each craft owns the water of its published cells | Free on the radio. But a vessel that only one craft hears, in water that another owns, is lost, and a weak class B sender is just that |
| Each craft owns the MMSIs that hash to it | Free too, and loses every vessel that its owner cannot hear |
| **A card lists the vessels that its craft counts** | Right for each vessel. Costs 4 bytes to claim one and 4 to release it, once in the fleet |

The first three were rejected on paper. Two choices within the last:

- **The lowest-numbered craft takes all that it hears.** Spreading vessels over craft would make ten overlapping
  streams of one lane, which is not the map of one receiver. Past 500 vessels a craft ranks last, which bounds its card.
- **The others keep their rows for 55 s.** So a takeover has no gap: the new craft sends what it heard since the old
  one's last sign of life. A margin of 1.5 s makes the error a few doubled rows, and not lost ones.

A change travels as a step with the MMSIs that changed. As a whole card, 200 vessels would be 1 KB for each change. A
craft that has the fleet's only feed lists nothing.

## Measured

`python benchmarks/shared_ais.py`: ten real craft on loopback, each with its own `feed`. For 90 s, 192 vessels in eight
lanes are broadcast to all, and 24 in a ninth lane, which crosses them, to the last alone. Single runs on a shared machine.

| Release | Receivers | Counted, of 6,480 | Patterns, of 9 | Margin of one mean, m/s | Radio bytes a second to the last craft |
|---|---|---|---|---|---|
| 0.2.0 | 1 | 6,480 | 9 | 0.075 | 660 |
| 0.2.0 | 10 | 58,320 | 9 | 0.035 | 1,165 |
| Now (73aac47) | 1 | 6,480 | 9 | 0.061 | 1,130 |
| Now | 10 | 6,480 | 9 | 0.061 | 1,247 |
| Now, first craft and its feed killed at 30 s | 10 | 6,480 | 9 | 0.062 | 1,011 |

After the kill the count had caught up within 15 s. An earlier run of 75 s counted 123 rows twice at the takeover,
under two seconds' worth. The radio figures include a fleet's first seconds, and do not isolate the cards' share.

A wrong guess: that the wait for one's turn could run while a new feed listens for cards. When ten feeds started together,
the second craft claimed first in one run, and the lanes were split over two streams. The two waits now add.

## Not solved

- A card does not say since when it has counted a vessel. So a craft that returns from an outage leaves all its backlog
  of a vessel that another now counts, even the part that nobody else heard, and sends that of vessels that have gone,
  even if others counted them.
- A craft that hears a vessel poorly keeps it, as long as a report comes every 45 s.
- The timers are wall time. A log replayed faster than that, to receivers of different ranges, hands over late.
- Not run: 300 craft, or radios of short range.

## A vessel on AIS and radar

A target joins the AIS vessel that is within 150 m and 1.5 m/s of it, carried forward from its last report, and stays
within three times that. The gates are judgements: there was no recording with both sensors to fit them on. The target's
rows then carry the MMSI, so they are also left to the craft that counts the vessel.
