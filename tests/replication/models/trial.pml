/* A copy that nobody used is started at any time, and brings nothing into a history that has left it.
 *
 * Two origins have had their disks replaced, and call the roll. Craft X answers from the disk that
 * it has, which may be replaced by the newer copy at any moment. Two witnesses keep their disks.
 * Cards spread late, so each reader has a copy of its own. The witness that the copy asks is taken
 * to pass on the copy's card with its own. Each NO_... removes one rule.
 */
#define ORIGINS 2
#define WITNESSES 2
#define NOTHING 0
#define CALLING 1
#define ENDED 2
#define at(w, o) ((w) * ORIGINS + (o))
#define max(a, b) ((a) > (b) -> (a) : (b))
/* X's card: its first disk's answer, a copy on trial that asks, and the copy's answer. */
#define OLD_ANSWER 1
#define ON_TRIAL 2
#define NEW_ANSWER 3

byte life[ORIGINS];                  /* as each origin's card shows it */
byte heard[WITNESSES * ORIGINS];     /* on the witnesses' disks */
bool answered[WITNESSES * ORIGINS];
byte card[ORIGINS], seen[ORIGINS];   /* X's card, and what each origin has of it */
byte told[ORIGINS];                  /* the origin's life on the card that replied to X's survey */
byte known[ORIGINS];                 /* what the copy has heard */
byte asked;                          /* the witness that the copy has asked */
bool replaced, sure, released[ORIGINS], left[ORIGINS];

active [ORIGINS] proctype origin() {
  byte o = _pid;
end:
  do
  :: d_step { life[o] == NOTHING -> life[o] = CALLING }
  :: d_step { seen[o] = card[o] }
  :: d_step { seen[o] >= ON_TRIAL && !told[o] -> told[o] = max(life[o], CALLING) }
  :: d_step {
#ifndef NO_ANSWER_OF_EVERY_WITNESS
       answered[at(0, o)] && answered[at(1, o)] &&
#endif
       life[o] == CALLING && (seen[o] == OLD_ANSWER || seen[o] == NEW_ANSWER) ->
       life[o] = ENDED; left[o] = seen[o] == OLD_ANSWER; assert(!(left[o] && released[o]))
     }
  od
}

active [WITNESSES] proctype witness() {
  byte w = _pid - ORIGINS, o;
end:
  do
  :: atomic {
       select(o : 0 .. ORIGINS - 1);
       answered[at(w, o)] = life[o] != NOTHING;
       seen[o] = (asked == w + 1 -> card[o] : seen[o]);
#ifdef NO_MEMORY_OF_CALLS
       heard[at(w, o)] = (life[o] == ENDED -> ENDED : NOTHING);
#else
       heard[at(w, o)] = life[o];
#endif
       o = 0
     }
  :: d_step {
       replaced && !sure -> sure = 1; asked = w + 1;
       known[0] = heard[at(w, 0)]; known[1] = heard[at(w, 1)]
     }
  od
}

active proctype copy() {
  byte o;
end:
  do
  :: d_step { !replaced -> replaced = 1; card[0] = ON_TRIAL; card[1] = ON_TRIAL }
  :: atomic {
       select(o : 0 .. ORIGINS - 1);
       if
       :: !replaced && life[o] != NOTHING -> card[o] = OLD_ANSWER
       :: sure && card[o] == ON_TRIAL && (
#ifdef NO_WORD_OF_THE_ORIGIN
            known[o] == CALLING ||
#endif
#ifdef NO_SETTING_ASIDE
            known[o] == ENDED ||
#endif
            known[o] == NOTHING || (known[o] == CALLING && told[o] == CALLING)) ->
          released[o] = 1; card[o] = NEW_ANSWER; assert(!left[o])
       :: else
       fi;
       o = 0
     }
  od
}
