/* A boot from an intact disk knows all that the craft has answered, through any crashes.
 *
 * The replica is a count of changes. A record of the log leads from one count to a later one, and
 * a boot follows records from the checkpoint for as long as they join. The log may break off at
 * any time. Each NO_... removes one rule.
 */
#define CHANGES 7
#define NONE 255
#define span(from, to) (((1 << (to)) - 1) & ~((1 << (from)) - 1))
#define raise(x, to) x = ((to) > x -> (to) : x)

byte checkpoint, steps;     /* the disk; bit i of steps leads from i to i + 1 */
byte now, from = NONE;      /* the replica, and where its unwritten steps begin */
byte kept, flushed, answered, gaps;
bool unbroken;
byte writing = NONE, written;               /* the record on its way: its end, and its steps */
byte taken = NONE, covered, taken_gaps;     /* the checkpoint on its way */

active proctype craft() {
  do
  :: d_step { now < CHANGES -> now++ }
  :: d_step { from != NONE && gaps < 2 -> from = NONE; gaps++;
#ifndef NO_BREAK_AT_A_GAP
       unbroken = false
#endif
     }
  :: d_step { from != NONE && writing == NONE ->
       written = span(from, now); writing = now; from = now;
       covered = covered & ~written  /* An earlier boot's record of these steps is another one. */
     }
  :: d_step { writing != NONE ->
       steps = steps | written; flushed = writing; writing = NONE; written = 0;
       if :: unbroken -> raise(kept, flushed) :: else fi
     }
  :: d_step { taken == NONE ->
       taken = now; covered = steps | written; taken_gaps = gaps;
       from = (from == NONE -> now : from)
     }
  :: d_step { taken != NONE ->
       checkpoint = taken; raise(kept, taken); taken = NONE;
#ifdef NO_NEWER_RECORDS_SPARED
       steps = 0;
#else
       steps = steps & ~covered;
#endif
#ifdef NO_CHECK_FOR_A_LATER_GAP
       unbroken = true;
#else
       unbroken = unbroken || taken_gaps == gaps;
#endif
       if :: unbroken -> raise(kept, flushed) :: else fi;
       covered = 0
     }
#ifdef NO_WAIT_FOR_THE_DISK
  :: d_step { raise(answered, now) }
#else
  :: d_step { raise(answered, kept) }
#endif
  :: d_step {  /* A crash, and a boot. */
       now = checkpoint;
       do :: (steps >> now) & 1 -> now++ :: else -> break od;
       assert(now >= answered);
       from = NONE; writing = NONE; taken = NONE; unbroken = false;
       kept = 0; flushed = 0; gaps = 0; written = 0; covered = 0; taken_gaps = 0
     }
  od
}
