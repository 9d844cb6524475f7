# cython: boundscheck=False, wraparound=False, cdivision=True, initializedcheck=False
"""Holds each piece's links, and recognises the pieces of one input in the next."""

import numpy as np

from cpython.mem cimport PyMem_RawFree, PyMem_RawRealloc
from libc.stdint cimport uint64_t
from libc.string cimport memcmp, memcpy, memset


cdef inline size_t digest(const double* moments) noexcept:
    cdef uint64_t bits[5]
    cdef uint64_t word, mixed = 0, odd = 0x5851F42D4C957F2DULL
    memcpy(bits, moments, sizeof(bits))
    for word in bits:
        mixed = (mixed ^ word ^ mixed >> 32) * odd
    return mixed >> 32


cdef void* resized(void* block, size_t size) except NULL nogil:
    block = PyMem_RawRealloc(block, size)
    if not block:
        with gil:
            raise MemoryError
    return block


cdef class Links:
    def __cinit__(self):
        self.slot = self.place = np.empty(0, np.int32)
        self.moments = np.empty((0, 1))

    def __dealloc__(self):
        for a in range(self.capacity):
            PyMem_RawFree(self.lists[a].links)
        PyMem_RawFree(self.lists)

    cdef int[::1] recognise(self, const double[:, ::1] moments):
        """For each row, the slot of an equal row of the last input, or -1. None is given twice."""
        cdef int count = moments.shape[0], earlier = self.moments.shape[0], i, j
        cdef size_t mask = (2 << (<object>earlier).bit_length()) - 1, at
        cdef int[::1] first = np.full(mask + 1, -1, np.int32), after = np.empty(earlier, np.int32)
        cdef int[::1] slot = np.full(count, -1, np.int32)
        cdef int* cursor
        for j in range(earlier):
            at = digest(&self.moments[j, 0]) & mask
            after[j], first[at] = first[at], j
        for i in range(count):
            cursor = &first[digest(&moments[i, 0]) & mask]
            while cursor[0] >= 0:
                j = cursor[0]
                if not memcmp(&moments[i, 0], &self.moments[j, 0], moments.strides[0]):
                    slot[i], cursor[0] = self.slot[j], after[j]
                    break
                cursor = &after[j]
        return slot

    cdef tuple reseat(self, const double[:, ::1] moments):
        """Takes the next input. Returns the slots that were vacated, and the places of the new
        pieces. The caller must empty the vacated lists: a new piece may have been given one."""
        cdef int[::1] slot = self.recognise(moments)
        cdef int count = moments.shape[0], capacity = self.capacity, i, a = 0
        if count > capacity:
            capacity = count + count // 8
            self.lists = <List*>resized(self.lists, capacity * sizeof(List))
            memset(self.lists + self.capacity, 0, (capacity - self.capacity) * sizeof(List))
            self.capacity = capacity
        cdef int[::1] place = np.full(capacity, -1, np.int32)
        for i in range(count):
            if slot[i] >= 0:
                place[slot[i]] = i
        vacated = self.slot.base[place.base[self.slot.base] < 0]
        new = np.flatnonzero(slot.base < 0)
        for i in new.tolist():
            while place[a] >= 0:
                a += 1
            slot[i], place[a] = a, i
        self.slot, self.place, self.moments = slot, place, moments
        return vacated, new

    cdef int append(self, int a, Link link) except -1 nogil:
        cdef List* own = &self.lists[a]
        if own.size == own.room:
            own.links = <Link*>resized(own.links, (own.room * 5 // 4 + 16) * sizeof(Link))
            own.room = own.room * 5 // 4 + 16
        own.links[own.size] = link
        own.size += 1
        return 0

    cdef Link* twin(self, int a, const Link* link) noexcept nogil:
        """A link of a's, as its other end lists it."""
        cdef Link* found = self.lists[link.other].links
        while found.other != a or found.kind != link.kind:
            found += 1
        return found

    cdef void remove(self, int a, Link* link) noexcept nogil:
        """Takes a link of a's out of both lists, and puts each one's last in its stead."""
        cdef List* other = &self.lists[link.other]
        self.twin(a, link)[0] = other.links[other.size - 1]
        link[0] = self.lists[a].links[self.lists[a].size - 1]
        other.size -= 1
        self.lists[a].size -= 1
