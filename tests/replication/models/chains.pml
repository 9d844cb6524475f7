/* A saved call stays on three disks, and no sum holds a call twice.
 *
 * One craft folds two calls into four heads, on three disks. Bad disks and second copies show in
 * its boots, which begin from nothing or any published head, go on at any time, and get any call.
 * A head has the batches of each boot in `links`, and is compared by its tip alone. Its `body` says
 * how often it sums each call. Pieces and pages are always at hand. Each NO_... removes one rule.
 */
#define HEADS 4
#define DISKS 3
#define has(set, i) (((set) >> (i)) & 1)
#define link(h, boot) links[(h) * HEADS + (boot)]
#define sums(h, call) body[(h) * 2 + (call)]
#define calls(h) ((sums(h, 0) > 0) | (sums(h, 1) > 0) << 1)
#define copies(h) (has(disk[0], h) + has(disk[1], h) + has(disk[2], h))
#define holds(d, h, call) (has(disk[d], h) && sums(h, call))
#define keeps(d, c) (holds(d, 0, c) || holds(d, 1, c) || holds(d, 2, c) || holds(d, 3, c))
#define is_safe(c) (!has(saved, c) || keeps(0, c) + keeps(1, c) + keeps(2, c) >= 3)
#ifdef NO_CONTAINMENT
#define replaces(g, h) ((g) > (h))
#else
#define replaces(g, h) ((g) > (h) && link(g, name[h]) >= link(h, name[h]))
#endif
#define outdoes(g, d, h) (has(disk[d], g) && has(published, g) && replaces(g, h))
#define is_outdone(d, h) (outdoes(1, d, h) || outdoes(2, d, h) || outdoes(3, d, h))
#ifdef NO_THIRD_DISK
#define ENOUGH 2
#else
#define ENOUGH 3
#endif
#ifdef NO_NEW_NAME
#define fresh 0
#else
#define fresh heads
#endif
#ifdef NO_LOOK_FOR_THE_CALL
#define may_fold(h, call) true
#else
#define may_fold(h, call) (!sums(h, call))
#endif

byte heads, name[HEADS], links[HEADS * HEADS], body[HEADS * 2];
byte disk[DISKS], published, continued;     /* sets of heads */
byte saved;
hidden byte i;

inline copy(h) {
  for (i : 0 .. HEADS - 1) { link(heads, i) = link(h, i) }
  sums(heads, 0) = sums(h, 0); sums(heads, 1) = sums(h, 1)
}

inline finish(boot) {
  name[heads] = boot; link(heads, name[heads])++;
  assert(sums(heads, 0) <= 1 && sums(heads, 1) <= 1);
  heads++
}

inline fold(h, call) {
  if
  :: d_step { h == heads -> sums(heads, call) = 1; finish(fresh) }  /* A boot from nothing. */
  :: d_step { has(published, h) && may_fold(h, call) -> copy(h); sums(heads, call)++; finish(fresh) }
  :: d_step { h < heads && !has(continued, h) && may_fold(h, call) ->
       continued = continued | 1 << h; copy(h); sums(heads, call)++; finish(name[h])
     }
  fi
}

inline mend(h, g) {
  d_step { has(published, h) && has(published, g) && g > h && !replaces(g, h) ->
    copy(h);
    for (i : 0 .. HEADS - 1) { link(heads, i) = (link(g, i) > link(h, i) -> link(g, i) : link(h, i)) }
    for (i : 0 .. 1) {
#if defined(NO_PIECES)
      sums(heads, i) = sums(h, i) + sums(g, i)
#elif !defined(NO_SECOND_HISTORY)
      sums(heads, i) = (sums(h, i) -> sums(h, i) : sums(g, i))
#else
      skip
#endif
    }
    finish(fresh)
  }
}

active [HEADS - 1] proctype writer() {  /* Each builds on the head of its number. */
  do
  :: atomic { heads < HEADS ->
       if
       :: fold(_pid, 0) :: fold(_pid, 1) :: fold(heads, 0) :: fold(heads, 1)
       :: mend(_pid, 1) :: mend(_pid, 2)
       fi
     }
  od
}

#define me (_pid - HEADS + 1)
#define take(h) d_step { h < heads && !is_outdone(me, h) -> disk[me] = disk[me] | 1 << h }
#define drop(h) d_step { is_outdone(me, h) -> disk[me] = disk[me] & ~(1 << h) }

active [DISKS] proctype keeper() {
  do
  :: take(0) :: take(1) :: take(2) :: take(3)
  :: drop(0) :: drop(1) :: drop(2)
  od
}

#define publish(h) d_step { copies(h) >= ENOUGH -> published = published | 1 << h; saved = saved | calls(h) }

active proctype saves() {
  do
  :: publish(0) :: publish(1) :: publish(2) :: publish(3)
  :: assert(is_safe(0) && is_safe(1))
  od
}
