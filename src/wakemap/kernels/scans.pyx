"""The loops over a whole version vector that run on every pull. See `vectors` for their meaning.

Indexing is checked, so a malformed pull raises IndexError at worst.
"""

from cpython cimport array

cdef array.array SLOTS = array.array("i")
cdef int MOVING = 2  # A count that rose in one of the last two pulls is expected to keep its pace.


def rank(const unsigned char[::1] quiet, int dormant_after):
    cdef array.array result = array.clone(SLOTS, len(quiet), False)
    cdef int[::1] ranked = result
    cdef int slot, at = 0, dormant
    for dormant in range(2):
        for slot in range(len(quiet)):
            if (quiet[slot] >= dormant_after) == dormant:
                ranked[at] = slot
                at += 1
    return result


def rises(
    const int[::1] ranked,
    const long long[::1] old,
    const long long[::1] new,
    const unsigned char[::1] quiet,
):
    cdef list gaps = [], leap_gaps = [], leaps = [], flips = []
    cdef Py_ssize_t at, gap = 0, leap_gap = 0, usual = 0
    cdef long long rise
    cdef int[4] votes = [0, 0, 0, 0]
    for at in range(len(quiet)):
        votes[max(min((new[at] >> 1) - (old[at] >> 1), 3), 0)] += quiet[at] < MOVING
    for at in range(4):
        usual = at if votes[at] > 2 * votes[0] and votes[at] > votes[usual] else usual
    for at in range(len(ranked)):
        if (new[ranked[at]] ^ old[ranked[at]]) & 1:
            flips.append(at)
        rise = (new[ranked[at]] >> 1) - (old[ranked[at]] >> 1) - usual * (quiet[ranked[at]] < MOVING)
        if rise == 0:
            gap += 1
            continue
        gaps.append(gap)
        gap = 0
        if rise == 1:
            leap_gap += 1
        else:
            leap_gaps.append(leap_gap)
            leaps.append(-1 - rise if rise < 0 else rise - 2 + usual)
            leap_gap = 0
    return gaps, leap_gaps, leaps, flips, [usual] if usual else []


def rise(
    const int[::1] ranked,
    long long[::1] marks,
    unsigned char[::1] quiet,
    int dormant_after,
    list gaps,
    list leap_gaps,
    list leaps,
    list flips,
    list paces,
):
    cdef Py_ssize_t at, slot, miss = 0, leap = 0, until_leap = leap_gaps[0] if leap_gaps else -1
    cdef Py_ssize_t until_miss = gaps[0] if gaps else -1
    cdef long long rise, code, usual = min(paces[0], 3) if paces else 0
    for at in flips:
        marks[ranked[at]] ^= 1
    for at in range(len(ranked)):
        slot, until_miss = ranked[at], until_miss - 1
        rise = usual * (quiet[slot] < MOVING)
        if until_miss == -1:
            miss, until_leap, rise = miss + 1, until_leap - 1, rise + 1
            until_miss = gaps[miss] if miss < len(gaps) else -1
            if until_leap == -1:
                code, leap = min(leaps[leap], 1LL << 49), leap + 1
                rise += -2 - code if code < usual else code + 1 - usual
                until_leap = leap_gaps[leap] if leap < len(leap_gaps) else -1
        marks[slot] += 2 * rise
        quiet[slot] = 0 if rise else min(quiet[slot] + 1, dormant_after)
        if marks[slot] >> 49:
            raise ValueError("a count is out of range")
    if miss < len(gaps):
        raise IndexError(miss)


cdef inline bint follows(long long epoch, long long mark, long long other, long long its) noexcept:
    return epoch > other or (epoch == other and mark > its)


def behind(
    const int[::1] ranked,
    const long long[::1] epochs,
    const long long[::1] marks,
    const int[::1] own_slots,
    const long long[::1] own_epochs,
    const long long[::1] own_marks,
):
    cdef list found = []
    cdef int rank, slot, own
    for rank in range(len(ranked)):
        slot = ranked[rank]
        own = own_slots[slot]
        if own and follows(own_epochs[own], own_marks[own], epochs[slot], marks[slot]):
            found.append((rank, own))
    return found


def ahead(
    const long long[::1] epochs,
    const long long[::1] marks,
    const int[::1] own_slots,
    const long long[::1] own_epochs,
    const long long[::1] own_marks,
):
    cdef int slot
    return [
        slot
        for slot in range(1, len(epochs))
        if follows(epochs[slot], marks[slot], own_epochs[own_slots[slot]], own_marks[own_slots[slot]])
    ]


def unnamed(
    const long long[::1] keys,
    const long long[::1] epochs,
    const long long[::1] marks,
    const long long[::1] old_keys,
    const long long[::1] old_epochs,
    const long long[::1] old_marks,
):
    cdef list names = []
    cdef Py_ssize_t slot
    cdef bint same
    for slot in range(len(epochs)):
        same = slot < len(old_keys) and keys[slot] == old_keys[slot]
        if not same or epochs[slot] != old_epochs[slot]:
            same = same and epochs[slot] > old_epochs[slot] >= 0 and marks[slot] >= old_marks[slot]
            names.append((slot, keys[slot], epochs[slot], same))
    return names


def name(list names, array.array keys, array.array epochs, array.array marks, bytearray quiet):
    cdef Py_ssize_t slot
    cdef long long key, epoch, zero = 0
    cdef array.array column
    for slot, key, epoch, goes_on in names:
        if not 0 < slot <= len(quiet):
            raise IndexError(slot)
        if slot == len(quiet):
            quiet.append(0)
            for column in (keys, epochs, marks):
                array.extend_buffer(column, <char*>&zero, 1)
        keys.data.as_longlongs[slot], epochs.data.as_longlongs[slot] = key, epoch
        quiet[slot] = 0
        if not goes_on:
            marks.data.as_longlongs[slot] = 0


def paired(const long long[::1] theirs, const long long[::1] ours, long long vacant):
    cdef Py_ssize_t slot, size = 4 * len(ours)
    cdef int[::1] table = array.clone(SLOTS, size, True), met = array.clone(SLOTS, len(ours), True)
    cdef array.array result = array.clone(SLOTS, len(theirs), True)
    cdef int[::1] slots = result
    for slot in range(1, len(ours)):
        met[slot] = ours[slot] == vacant
        if not met[slot]:
            table[place(table, ours, ours[slot])] = slot
    for slot in range(1, len(theirs)):
        slots[slot] = table[place(table, ours, theirs[slot])]
        met[slots[slot]] = True
    return result, [slot for slot in range(1, len(ours)) if not met[slot]]


cdef Py_ssize_t place(int[::1] table, const long long[::1] keys, long long key):
    cdef Py_ssize_t at = (<unsigned long long>key * 0x9E3779B97F4A7C15ULL >> 32) % len(table)
    while table[at] and keys[table[at]] != key:
        at = (at + 1) % len(table)
    return at
