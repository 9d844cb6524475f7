/* Three streams of one craft, any of which may be written, closed and absorbed at any time.
 *
 * Each has a writer of its own, as if every disk of the craft were old. A stream's history is one
 * line, as terms.pml shows, so a batch and a closing are single steps here. Each saves one batch.
 * Two other craft are good. A third has a bad disk: it acknowledges and shows whatever is wanted.
 * ROUNDS has a digit for each stream, in the order of their keys. Sets are bit sets.
 * With ERA, the first is from before an era, and may be closed for an heir that no copy has.
 * Each NO_... removes one rule.
 */
#define STREAMS 3
#define LOST 3
#define has(set, i) (((set) >> (i)) & 1)
#define round(s) (ROUNDS / (s == 0 -> 100 : (s == 1 -> 10 : 1)) % 10)
#define earlier(r) ((round(0) < r) | (round(1) < r) << 1 | (round(2) < r) << 2)
#define gone(s) (listed[s] | earlier(before[s]))
#define gone_in(set) ((has(set, 0) -> gone(0) : 0) | (has(set, 1) -> gone(1) : 0) | (has(set, 2) -> gone(2) : 0))
#define saved (body[0] & 1 | body[1] & 2 | body[2] & 4)
#define live(set) ((set) & ~gone_in(set))
#define greatest(set) (has(set, 2) -> 2 : has(set, 1))
#ifdef NO_ANNOUNCEMENT
#define announced(s) 1
#else
#define announced(s) has(held[0] | held[1], s)
#endif
#ifdef NO_LAST_CARD
#define confirmed(s) (fenced[2 * s] > fenced[2 * s + 1] -> fenced[2 * s] : fenced[2 * s + 1])
#else
#define confirmed(s) (fenced[2 * s] < fenced[2 * s + 1] -> fenced[2 * s] : fenced[2 * s + 1])
#endif

byte body[STREAMS], listed[STREAMS], before[STREAMS], heir[STREAMS];  /* heir 0: not closed */
byte held[2], fence[2];     /* of the good craft */
byte seen[STREAMS];         /* by writer: the other streams that it knows of */
byte fenced[2 * STREAMS];   /* by writer and good craft: the round that it showed */
hidden byte i, j;

inline check() {
  for (i : 0 .. STREAMS - 1) {
    assert((gone(i) & saved & ~body[i]) == 0);
    for (j : 0 .. i - 1) {
      assert(!(body[i] & body[j]) || has(gone(i), j))
    }
  };
  skip
}

inline read(writer) {  /* One that knows of a greater stream, or is closed, finishes nothing. */
  announced(writer) && !heir[writer] && s >> writer <= 1 && round(greatest(s)) > 1;
  seen[writer] = (seen[writer] | s) & ~gone(writer) & ~(1 << writer);
  fenced[2 * writer + _pid] = round(greatest(s))
}

active [2] proctype other() {
  byte s;
end:
  do
  :: atomic {  /* It keeps the opening of a stream. */
       select(s : 0 .. STREAMS - 1);
#ifndef NO_FENCE
       s = (s < fence[_pid] -> STREAMS : s);
#endif
       held[_pid] = (held[_pid] | 1 << s) % 8; s = 0
     }
  :: atomic {  /* It shows its streams. It may have heard of any: all may publish an empty one. */
       select(s : 0 .. 7);
#ifndef NO_HELD_STREAMS_ON_THE_CARD
       s = s | held[_pid];
#endif
       fence[_pid] = (greatest(s) > fence[_pid] -> greatest(s) : fence[_pid]);
       s = live(s);
       if  /* A writer that knows the very same reads the card. Doing so later adds nothing. */
       :: read(1)
       :: read(2)
       :: true
       fi;
       s = 0
     }
  od
}

inline absorb(s, x) {
  assert(!(body[s] & body[x]));
  body[s] = body[s] | body[x];
  listed[s] = listed[s] | listed[x] | 1 << x;
  before[s] = (before[x] > before[s] -> before[x] : before[s]);
  seen[s] = seen[s] & ~gone(s);
  check()
}

active [STREAMS] proctype writer() {
  byte x, s = _pid - 2;
end:
  do
  :: d_step { announced(s) && !heir[s] -> body[s] = body[s] | 1 << s; check() }
  :: atomic {
       announced(s) && !heir[s] ->
       select(x : 0 .. STREAMS - 1);
       if
       :: true
       :: x < s && !heir[x] -> heir[x] = s; seen[x] = 0; fenced[2 * x] = 0; fenced[2 * x + 1] = 0
#ifdef ERA
       :: s == 0 -> heir[s] = LOST
#ifdef NO_SECOND_CLOSING
       :: heir[x] == LOST && !has(gone(s), x) -> d_step { absorb(s, x) }
#else
       :: heir[x] == LOST -> heir[x] = s
#endif
#ifdef NO_HOLDER_OF_THE_ERA
       :: s && before[s] < round(1) && has(gone_in(7), 0) ->
#else
       :: s && before[s] < round(1) && has(gone(s), 0) ->
#endif
          d_step { before[s] = round(1); check() }
#endif
#if defined(NO_CLOSING)
       :: x < s && !has(gone(s), x) -> d_step { absorb(s, x) }
#elif defined(NO_ONE_HEIR)
       :: x < s && heir[x] && !has(gone(s), x) -> d_step { absorb(s, x) }
#else
       :: heir[x] && (heir[x] == s || has(listed[s], heir[x])) && !has(gone(s), x) ->
          d_step { absorb(s, x) }
#endif
#ifdef NO_ONLY_STREAM
       :: confirmed(s) > before[s] && confirmed(s) <= round(s) ->
#else
       :: confirmed(s) > before[s] && !(seen[s] & ~gone(s)) ->
#endif
          d_step { before[s] = confirmed(s); check() }
       fi;
       x = 0
     }
  od
}
