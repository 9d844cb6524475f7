"""The loops over a whole version vector that run on every pull. See `vectors` for their meaning.

Indexing is checked, so a malformed pull raises IndexError at worst.
"""

from cpython cimport array

cdef array.array SLOTS = array.array("i")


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


def rises(const int[::1] ranked, const long long[::1] old, const long long[::1] new):
    cdef list gaps = [], leap_gaps = [], leaps = [], flips = []
    cdef Py_ssize_t at, gap = 0, leap_gap = 0
    cdef long long rise
    for at in range(len(ranked)):
        if (new[ranked[at]] ^ old[ranked[at]]) & 1:
            flips.append(at)
        rise = (new[ranked[at]] >> 1) - (old[ranked[at]] >> 1)
        if rise == 0:
            gap += 1
            continue
        gaps.append(gap)
        gap = 0
        if rise == 1:
            leap_gap += 1
        else:
            leap_gaps.append(leap_gap)
            leaps.append(rise - 2)
            leap_gap = 0
    return gaps, leap_gaps, leaps, flips


def rise(
    const int[::1] ranked,
    long long[::1] marks,
    unsigned char[::1] quiet,
    int dormant_after,
    list gaps,
    list leap_gaps,
    list leaps,
    list flips,
):
    cdef Py_ssize_t at, gap, leap = 0, until_leap = leap_gaps[0] if leap_gaps else -1
    for at in range(len(quiet)):
        quiet[at] += quiet[at] < dormant_after
    for at in flips:
        marks[ranked[at]] ^= 1
    at = -1
    for gap in gaps:
        at += gap + 1
        quiet[ranked[at]] = 0
        marks[ranked[at]] += 2
        if until_leap == 0:
            marks[ranked[at]] += 2 * min(<long long>leaps[leap], 1LL << 49) + 2
            if marks[ranked[at]] >> 49:
                raise ValueError("a count is out of range")
            leap += 1
            until_leap = leap_gaps[leap] if leap < len(leap_gaps) else -1
        else:
            until_leap -= 1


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


def unnamed(const long long[::1] keys, const long long[::1] epochs, const long long[::1] named):
    cdef list names = []
    cdef Py_ssize_t slot
    for slot in range(len(epochs)):
        if slot >= len(named) or epochs[slot] != named[slot]:
            names.append((slot, keys[slot], epochs[slot]))
    return names


def name(list names, array.array keys, array.array epochs, array.array marks, bytearray quiet):
    cdef Py_ssize_t slot
    cdef long long key, epoch, zero = 0
    cdef array.array column
    for slot, key, epoch in names:
        if not 0 < slot <= len(quiet):
            raise IndexError(slot)
        if slot == len(quiet):
            quiet.append(0)
            for column in (keys, epochs, marks):
                array.extend_buffer(column, <char*>&zero, 1)
        keys.data.as_longlongs[slot], epochs.data.as_longlongs[slot] = key, epoch
        marks.data.as_longlongs[slot] = quiet[slot] = 0
