/* Every disk is restored from a copy of any age, and one craft goes on saving.
 *
 * Before the loss, the craft's history went through four ages. Sets of batches are bit sets.
 *   0  stream S, of round 1, has a batch      2  H, of round 3, has absorbed S with a third
 *   1  S has a second, in a later term        3  H has finished the rounds before its own
 * Each disk has one of them, and craft pull from each other. One disk may not be a copy, but only
 * have been off; it then knows every round that was finished. After the craft's first absorption,
 * any disk may be restored again, from any age. Each NO_... removes one rule.
 */
#define CRAFT 3
#define ERA 9
#define S 0
#define H 1
#define N 2
#define SAVED 8
#define max(a, b) ((a) > (b) -> (a) : (b))
#define greatest(age) ((age) >= 2 -> 3 : 1)
#define all_answered (answered == (1 << CRAFT) - 1)
#ifdef NO_ROLL_BEFORE_A_CLAIM
#define roll_is_over 1
#else
#define roll_is_over all_answered
#endif
#ifdef NO_HEED_OF_THE_ANSWERS
#define has_all 1
#else
#define has_all (known >= named)
#endif

byte age[CRAFT], newest;    /* the others' disks, and the greatest age on any disk */
bool sound;                 /* craft 0 is not in doubt */
byte known, named, least;   /* the craft's replica, and the answers' greatest age and round */
byte answered, era;
bool witnessed, absorbed;
byte written = 3;           /* the old stream that it has claimed, if any */
byte base;                  /* the age that it claimed */
byte round[3], body[3], epoch[3], listed[3], before[3];  /* what it has published since */
hidden byte i, all, gone, first, its[3];

inline check() {  /* What a craft counts that has heard of all. */
  its[S] = (epoch[S] > (newest >= 1 -> 2 : 0) -> body[S] : (newest >= 1 -> 3 : 1));
  its[H] = (epoch[H] -> body[H] : (newest >= 2 -> 7 : 0));
  its[N] = body[N];
  gone = listed[N] | newest >= 2;
  first = max(before[N], (newest == 3 -> 3 : 0));
  all = 0;
  for (i : 0 .. 2) {
    if
    :: !(gone >> i & 1) && round[i] >= first -> assert(!(all & its[i])); all = all | its[i]
    :: else
    fi
  };
  assert(((body[S] | body[H] | body[N]) & SAVED & ~all) == 0)
}

proctype other(byte k) {
end:
  do
  :: d_step { age[k] = max(age[k], age[(k + 1) % CRAFT]) }
  :: d_step { known = max(known, age[k]) }
  :: d_step {
       !(answered >> k & 1) ->
       answered = answered | 1 << k; named = max(named, age[k]);
       least = max(least, greatest((k == 0 && sound && newest == 3 -> 3 : age[k])));
       witnessed = witnessed || (k == 0 && sound)
     }
  od
}

proctype origin() {
  byte x;
end:
  do
#ifndef NO_ERA
  :: d_step { all_answered && !witnessed && !era -> era = ERA }
#define concluded (!all_answered || witnessed || era)
#else
#define concluded 1
#endif
  :: atomic {  /* A claim. Its epoch may be above or below any that it has not heard of. */
       written == 3 && roll_is_over && has_all && concluded ->
       base = known; written = (known >= 2 -> H : S);
       select(x : 0 .. 1);
       epoch[written] = (known == 0 && x -> 1 : 3); x = 0;
       body[written] = (known >= 2 -> 7 : (known -> 3 : 1)); check()
     }
  :: d_step {
#ifndef NO_END_TO_OLD_STREAMS
       !era &&
#endif
       written < 3 && !absorbed && !body[N] -> body[written] = body[written] | SAVED; check()
     }
  :: d_step {
#ifndef NO_WITNESS
       (all_answered || witnessed) &&
#endif
       concluded && !body[N] && !((body[S] | body[H]) & SAVED) ->
       round[N] = max(max(least, era), greatest(known)) + 1; body[N] = SAVED; check()
     }
  :: d_step {
       written < 3 && body[N] && !absorbed ->
       absorbed = 1; body[N] = body[N] | body[written]; listed[N] = 1 | 1 << written;
#ifndef NO_FINISHING_AT_ONCE
       before[N] = era;
#endif
       check()
     }
  :: atomic {  /* A copy that nobody used. */
       !sound && (absorbed || (body[S] | body[H]) & SAVED) ->
       select(x : 0 .. 3); newest = max(newest, x); x = 0; check()
     }
  od
}

init {
  byte k, x;
  atomic {
    round[S] = 1; round[H] = 3;
    select(x : 0 .. 1); sound = x;
    select(x : 0 .. 3); known = x; newest = x;
    for (k : 0 .. CRAFT - 1) { select(x : 0 .. 3); age[k] = x; newest = max(newest, x) };
    for (k : 0 .. CRAFT - 1) { run other(k) };
    run origin()
  }
}
