/* One stream, and the claims that open its later terms.
 *
 * Four craft besides the origin. Each term saves its opening summary, version 2t, and then one
 * batch, version 2t + 1; of four terms, only the second does.
 * A history is the set of terms whose batch it holds.
 *
 * BAD is a set of craft with bad disks. They acknowledge, resign and vote as anybody likes, and
 * remember nothing. With BAD_ORIGIN, claims run side by side, each from any summary ever written.
 * SHAPES has a digit for each term, from the right: the set of its possible shapes (see `place`).
 * A keeper resigns when a claim needs it to: an earlier resignation only takes choices away.
 * Each NO_... removes one rule.
 */
#define CRAFT 4
#define may_be(t, shape) ((SHAPES / (t == 0 -> 1 : (t == 1 -> 10 : (t == 2 -> 100 : 1000))) % 10) & shape)
#define has(set, i) (((set) >> (i)) & 1)
#define size(s) (has(s, 0) + has(s, 1) + has(s, 2) + has(s, 3))
#define history(v) (opening[(v) / 2] | (((v) % 2) << ((v) / 2)))
#ifdef NO_SECOND_KEEPER
#define ACKS 1
#else
#define ACKS 2
#endif
#define published(v) (has(written, v) && size((acks[v] | BAD) & keepers[(v) / 2]) >= ACKS)
#ifdef NO_OVERLAP_OF_TWO
#define quorum(s) (size(s) / 2 + 1)
#else
#define quorum(s) ((size(s) + 3) / 2)
#endif
#ifdef NO_FENCE
#define fenced(k, v) 0
#else
#define fenced(k, v) (v / 2 < lowest[k])
#endif
#ifdef NO_PUBLISHED_BEFORE_FORGETTING
#define forgettable(t) has(written, 2 * t)
#else
#define forgettable(t) published(2 * t)
#endif

byte keepers[TERMS], voters[TERMS], opening[TERMS];
byte written = 1;              /* versions that an origin's disk has held */
byte acks[2 * TERMS];
byte stopped, moving;          /* terms whose writer has stopped, or has begun a claim */
byte running;                  /* with a good origin: the one claim that may still win */
byte lowest[CRAFT], held[CRAFT], bids[CRAFT];
byte said[CRAFT * TERMS];      /* what a keeper held when it first resigned from a term */
hidden byte i, j, ok;

inline check() {
  for (i : 0 .. 2 * TERMS - 1) {
    for (j : i .. 2 * TERMS - 1) {
      assert(!published(i) || !published(j) || (history(i) & ~history(j)) == 0)
    }
  };
  skip
}

inline resign(k, below) {
  do
  :: lowest[k] < below -> said[k * TERMS + lowest[k]] = held[k]; lowest[k]++
  :: else -> break
  od;
  skip
}

inline place(t) {
  if
  :: may_be(t, 1) -> keepers[t] = 7; voters[t] = 15
  :: may_be(t, 2) -> keepers[t] = 7; voters[t] = 7
  :: may_be(t, 4) -> keepers[t] = 12; voters[t] = 12
  fi
}

proctype keeper(byte k) {
  byte v;
end:
  do
  :: atomic {  /* Take a version, from the origin or as a tail from anybody. */
       select(v : 0 .. 2 * TERMS - 1);
       if
       :: has(written, v) && has(keepers[v / 2], k) && v >= held[k] && !fenced(k, v) ->
          d_step { resign(k, v / 2); held[k] = v; acks[v] = acks[v] | 1 << k; check() }
       :: else
       fi;
       v = 0
     }
  od
}

proctype writer(byte t) {
end:
  d_step {
    (t == 0 || published(2 * t)) && !has(stopped, t) -> written = written | 1 << (2 * t + 1);
    check()
  }
}

proctype claim(byte e) {
  byte best, known, votes, k, v, mine = TERMS;
end:
  atomic {
#ifndef BAD_ORIGIN
    written >> 2 * e == 0;
#endif
    select(best : 0 .. 2 * e - 1);
    if
#ifdef BAD_ORIGIN
    :: has(written, best)
#else
    :: written >> best == 1 -> running = e
#endif
    :: else -> goto over
    fi;
    known = 1 << (best / 2);
    place(e);
    if  /* The process that writes a term may move it on. Any other must await its keepers. */
#ifdef NO_DOUBT_OF_THE_DISK
    :: mine = best / 2
#else
    :: !has(moving | stopped, best / 2) -> mine = best / 2; moving = moving | 1 << mine
#endif
    :: true ->
#ifdef BAD_ORIGIN
       skip
#else
       stopped = (1 << e) - 1
#endif
    fi
  };
end_wait:
  do
  :: atomic {
       select(k : 0 .. CRAFT - 1);
       if
       :: !has(BAD | votes, k) ->
          select(v : 0 .. TERMS - 1);
          if  /* It may forget the bids below a published term, but remembers that term. */
          :: v > 0 && forgettable(v) -> bids[k] = (bids[k] >> v | 1) << v
          :: else
          fi;
          v = 0;
          bids[k] = bids[k] | 1 << e; votes = votes | 1 << k;
#ifdef NO_LOWER_BIDS
          known = known | bids[k] >> e << e
#else
          known = known | bids[k]
#endif
       :: else
       fi;
       k = 0;
#ifndef NO_YIELDING
       if
       :: known >> (e + 1) -> best = 0; known = 0; votes = 0; mine = 0; goto over
       :: else
       fi
#endif
     }
  :: atomic {
       d_step {
         ok = 1;
#ifndef BAD_ORIGIN
         ok = running == e;
#endif
         k = best;
         for (i : 0 .. e - 1) {
           if
           :: has(known, i) && i >= k / 2 ->
              ok = ok && size((votes | BAD) & voters[i]) >= quorum(voters[i]);
              if
              :: i == mine ->
#ifndef NO_DOUBT_OF_THE_DISK
                 k = (has(written, 2 * i + 1) -> 2 * i + 1 : k)
#else
                 skip
#endif
              :: else ->
                 for (j : 0 .. CRAFT - 1) {
                   if
#ifdef NO_THIRD_RESIGNATION
                   :: has(keepers[i] & ~BAD, j) && (j != 2 || size(keepers[i]) == 2) ->
#else
                   :: has(keepers[i] & ~BAD, j) ->
#endif
                      if
                      :: ok ->
                         resign(j, i + 1);
#ifndef NO_ADOPTION
                         k = (said[j * TERMS + i] > k -> said[j * TERMS + i] : k);
                         known = known | 1 << (k / 2)
#endif
                      :: else
                      fi
                   :: else
                   fi
                 }
              fi
           :: else
           fi
         };
         ok = ok && k / 2 < e;
         if
         :: ok ->
            opening[e] = history(k); written = written | 1 << 2 * e;
#ifndef NO_STOPPING
            stopped = stopped | (mine < TERMS) << mine;
#endif
            check()
         :: else
         fi;
         k = ok
       };
       if
       :: k -> best = 0; known = 0; votes = 0; mine = 0; goto over
       :: else
       fi
     }
  od;
over:
  skip
}

init {
  byte n;
  atomic {
    place(0);
    for (n : 0 .. CRAFT - 1) {
      if
      :: !has(BAD, n) -> run keeper(n)
      :: else
      fi
    };
    for (n : 0 .. TERMS - 1) {
      if
      :: TERMS == 3 || n == 1 -> run writer(n)
      :: else
      fi;
      if
      :: n > 0 -> run claim(n)
      :: else
      fi
    }
  }
}
