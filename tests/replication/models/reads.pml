/* A read includes the craft's own saved batches, through crashes and lost disks.
 *
 * The origin saves two batches, each with any two of three other craft. It may crash at any time,
 * and lose its disk twice. Craft 0 may forget what it keeps. Calls and answers are on cards, so
 * they are read at any later time. Sets of batches are bit sets. Each NO_... removes one rule.
 */
#define CRAFT 3
#define has(set, i) (((set) >> (i)) & 1)
#ifdef NO_NONCE
#define heard(k) (answered[k] != 0)
#else
#define heard(k) (answered[k] == call)
#endif
#ifdef NO_LAST_ANSWER
#define ENOUGH (CRAFT - 1)
#else
#define ENOUGH CRAFT
#endif
#ifdef NO_FLOOR_BEFORE_SAVED
#define sayable replica
#else
#define sayable floor
#endif
#define needed ((heard(0) -> told[0] : 0) | (heard(1) -> told[1] : 0) | (heard(2) -> told[2] : 0))

byte floor, call;   /* the origin's disk; a call of 0 means no doubt */
byte replica;       /* its memory */
byte shown, calls;  /* the call on its card, and how many it has made */
byte kept[CRAFT], answered[CRAFT], told[CRAFT];
byte batches, said;

active [CRAFT] proctype other() {
  do
  :: d_step { shown -> answered[_pid] = shown; told[_pid] = kept[_pid] }
  :: d_step { _pid == 0 -> kept[0] = 0 }
  :: d_step { batches < 2 ->  /* The two other than this one keep a batch. */
       kept[(_pid + 1) % CRAFT] = kept[(_pid + 1) % CRAFT] | 1 << batches;
       kept[(_pid + 2) % CRAFT] = kept[(_pid + 2) % CRAFT] | 1 << batches;
       replica = replica | 1 << batches; batches++
     }
  od
}

active proctype origin() {
  do
  :: floor = floor | replica
  :: said = said | sayable
  :: replica = floor  /* A crash. */
  :: d_step { calls < 2 -> floor = 0; replica = 0; calls++; call = calls }
  :: shown = call
  :: d_step { call -> replica = replica | needed }
  :: d_step { call && heard(0) + heard(1) + heard(2) >= ENOUGH && !(needed & ~replica) ->
#ifndef NO_FLOOR_BEFORE_THE_END_OF_DOUBT
       floor = floor | replica;
#endif
       call = 0
     }
  :: assert(call || !(said & ~replica))
  od
}
