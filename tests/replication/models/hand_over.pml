/* The last batch of a stream, while its origin (craft 3) and its three keepers are retired in any order.
 *
 * A craft goes on until it hears of its retirement, and may then hand over once, and be sold.
 * Up to two disks are lost. `known` is what the craft that stay have published, and `opened` the count
 * at which a claim began the next term: every later batch of this one is then called absent.
 * Voters are in terms.pml. A keeper that is sold with a tail, or loses its disk, is a bad disk.
 * Each NO_... removes one rule.
 */
#define ORIGIN 3
#define KEEPERS 7
#define LAST 1
#define NONE 9
#define has(set, i) (((set) >> (i)) & 1)
#define size(s) (has(s, 0) + has(s, 1) + has(s, 2) + has(s, 3))
#define max(a, b) ((a) > (b) -> (a) : (b))
#define stays(c) (!has(retired, c))
#define runs(c) (!has(heard, c))

byte held[4], published[4], acks[LAST + 1], tails[LAST + 1];
byte saved, known, opened = NONE;
byte retired, heard, handed, lost, resigned, spoilt;
bool claimed;
hidden byte i, best, skipped;

/* With no keeper's disk bad, any number may be retired. Otherwise a retired craft counts as bad. */
#define bad (lost | spoilt)
#define within_limits (!(bad & KEEPERS) || size(bad | retired) <= 2)
bool excused;

inline check() {
  assert(excused || opened == NONE || (saved <= opened && known <= opened));
  /* Once all have come home, no batch is missing. */
  assert(excused || !claimed || (retired & ~handed) || !within_limits || known >= saved);
  /* With any bad disks, nor is one that a craft had as published when it handed over. */
  for (i : 0 .. 3) { assert(!has(handed, i) || known >= published[i]) };
  skip
}

active proctype origin() {
end:
  do
  :: d_step { runs(ORIGIN) && !has(lost, ORIGIN) && held[ORIGIN] == saved && saved < LAST ->
       held[ORIGIN]++ }
  :: d_step { runs(ORIGIN) && held[ORIGIN] > saved && size(acks[held[ORIGIN]]) >= 2 ->
       saved = held[ORIGIN]; published[ORIGIN] = saved; check() }
  od
}

proctype craft(byte c) {
end:
  do
  :: d_step { c != ORIGIN && runs(c) && !has(resigned, c) && runs(ORIGIN) && held[c] < held[ORIGIN] ->
       held[c] = held[ORIGIN]; acks[held[c]] = acks[held[c]] | 1 << c }
  :: d_step { runs(c) && held[c] == saved && published[c] < saved -> published[c] = saved }
  :: d_step { stays(c) && known < published[c] -> known = published[c]; check() }
  :: d_step { stays(c) -> retired = retired | 1 << c; claimed = false }
  :: d_step { !stays(c) && runs(c) -> heard = heard | 1 << c }
  :: d_step { !has(lost | handed, c) && size(lost) < 2 ->
       lost = lost | 1 << c; held[c] = 0; published[c] = 0; claimed = false }
  :: d_step { has(heard, c) && !has(handed, c) ->
#ifdef NO_LONE_WORD
       known = (size(retired & KEEPERS) >= 2 -> max(known, published[c]) : known);
#else
       known = max(known, published[c]);
#endif
       if
       :: c != ORIGIN && held[c] > known ->
#ifdef NO_QUORUM_FOR_TAILS
          known = held[c]
#else
#ifndef NO_TAILS
          tails[held[c]] = tails[held[c]] | (size(retired & KEEPERS) >= 2) << c;
#endif
          known = (size(tails[held[c]]) >= 2 -> held[c] : known);
          spoilt = spoilt | (size(retired & KEEPERS) < 2) << c
#endif
       :: else
       fi;
       handed = handed | 1 << c; claimed = false; check() }
  od
}

/* By any craft that stays, for a retired origin; or by the origin, after it has lost its disk. */
active proctype claim() {
  atomic { run craft(0); run craft(1); run craft(2); run craft(ORIGIN) };
end:
  do
  :: d_step { !claimed && opened == NONE && has(retired | lost, ORIGIN) ->
       best = known;
       for (i : 0 .. 2) { best = (stays(i) -> max(best, held[i]) : best) };
       resigned = resigned | KEEPERS & ~retired;
#ifdef NO_BAR_FOR_A_LOST_DISK
       skipped = (stays(ORIGIN) -> 0 : retired);
#else
       skipped = (stays(ORIGIN) && !(retired & ~handed) -> 0 : retired);
#endif
#ifdef NO_BAR
       skipped = 0;
#endif
       if
       :: size(skipped & KEEPERS) >= 2 ->
#ifndef NO_PUBLISHING_WHEN_BARRED
          known = best;
#endif
          skip
       :: else -> known = best; opened = best; excused = !within_limits
       fi;
       claimed = true; check() }
  od
}
