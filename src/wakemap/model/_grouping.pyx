# cython: boundscheck=False, wraparound=False, cdivision=True, initializedcheck=False
"""Groups pieces by the integer scores of their links: average linkage, then single moves.

Whenever a group's edges are summed by neighbouring group, the sums take their place. So the graph
shrinks as the groups grow. Ties go to the group with the lower name, which is one of its places.
"""

import numpy as np

from wakemap.model._links cimport ONE, Link, Links, List, visit

cdef enum:
    DOUBT = 48              # Weight added to every mean, so that faint links come last.
    BREADTH = 32            # And for each further piece: large groups that touch at a few links,
                            # as two fields do where they coincide, wait for those that abut.
    HUGE = 1 << 30

cdef struct Edge:
    int other, score, weight

cdef struct Sum:
    long long score, weight

cdef struct Run:            # The room for one piece's edges. A group's edges fill a chain of runs.
    int start, size, room, after

cdef struct Group:          # Its chain begins with the run of the piece that it is named after.
    int size, last_run
    int ceiling             # Its best mean score when last looked at.


cdef inline int mean(const Edge* edge, int pieces) noexcept:
    """Between two groups, the smaller of which has so many pieces."""
    return 1 + <long long>edge.score * ONE // (edge.weight + DOUBT + BREADTH * (pieces - 1LL))


cdef class Graph:
    cdef Links links
    cdef int count, found, alive
    cdef int[::1] group, after  # By piece: its group, and the next piece in that group's ring.
    cdef int[::1] names         # The groups that are `alive`.
    cdef int[::1] seen, order, tally    # Scratch.
    cdef object memory
    cdef Edge* edges
    cdef Sum* sums              # Scratch: towards each group in `seen`.
    cdef Run* runs
    cdef Group* state

    def __init__(self, Links links):
        cdef int count = links.slot.shape[0], a
        cdef size_t total = 1
        for a in range(links.capacity):
            total += links.lists[a].size
        self.links, self.count = links, count
        self.group = np.arange(count, dtype=np.int32)
        self.after, self.names = np.empty((2, count), np.int32)
        self.seen, self.order, self.tally = np.empty((3, count + 2), np.int32)
        self.memory = []
        self.edges = <Edge*>self.keep(np.empty(total * sizeof(Edge), np.uint8))
        self.sums = <Sum*>self.keep(np.zeros((count + 1) * sizeof(Sum), np.uint8))
        self.runs = <Run*>self.keep(np.empty((count + 1) * sizeof(Run), np.uint8))
        self.state = <Group*>self.keep(np.empty((count + 1) * sizeof(Group), np.uint8))
        self.load()

    cdef void* keep(self, unsigned char[::1] block) except NULL:
        self.memory.append(block)
        return &block[0]

    cdef void load(self) noexcept:
        """Makes each piece a group."""
        cdef const int* place = &self.links.place[0]
        cdef const List* own
        cdef Edge* edges = self.edges
        cdef Link link
        cdef int a, e, start, at = 0, best
        cdef int inverse[ONE]
        for e in range(ONE):
            inverse[e] = (ONE << 12) // (e + DOUBT) + 1
        for a in range(self.count):
            own, start, best = visit(self.links.lists, &self.links.slot[0], a, self.count), at, 0
            for e in range(own.size):
                link = own.links[e]
                edges[at] = Edge(place[link.other], link.score, link.weight)
                at += link.weight > 0
                best = max(best, link.score * inverse[link.weight])
            self.runs[a] = Run(start, at - start, at - start, -1)
            self.state[a] = Group(1, a, 1 + (best >> 12))
            self.after[a] = self.names[a] = a
        self.alive = self.count

    @property
    def groups(self):
        return np.array(self.group, np.int64)

    cdef inline void gather(self, int own) noexcept:
        """Sums a group's edges by neighbouring group."""
        cdef const int* group = &self.group[0]
        cdef const Edge* edge
        cdef Sum* sums = self.sums
        cdef int* seen = &self.seen[0]
        cdef int run = own, other, e, found = 0
        sums[own].weight = 1    # So it is never listed.
        while run >= 0:
            edge = self.edges + self.runs[run].start
            for e in range(self.runs[run].size):
                other = group[edge[e].other]
                seen[found] = other
                found += sums[other].weight == 0
                sums[other].score += edge[e].score
                sums[other].weight += edge[e].weight
            run = self.runs[run].after
        sums[own] = Sum(0, 0)
        self.found = found

    cdef inline (int, int) contract(self, int own) noexcept:
        """Stores and clears the sums. Returns the best neighbour and its mean, if positive."""
        cdef const int* seen = &self.seen[0]
        cdef Sum* sums = self.sums
        cdef int* friends = &self.tally[0]
        cdef Edge* edge
        cdef int run = own, left = self.found, size, e, other, positive = 0
        cdef Sum total
        while True:
            size = self.runs[run].size = min(left, self.runs[run].room)
            edge = self.edges + self.runs[run].start
            for e in range(size):
                other = seen[e]
                total, sums[other] = sums[other], Sum(0, 0)
                edge[e] = Edge(other, max(-HUGE, min(total.score, HUGE)), min(total.weight, HUGE))
                friends[positive] = self.runs[run].start + e
                positive += total.score > 0
            seen, left = seen + size, left - size
            if not left:
                break
            run = self.runs[run].after
        self.runs[run].after, self.state[own].last_run = -1, run
        cdef long long best = 0
        for e in range(positive):
            edge = self.edges + friends[e]
            size = min(self.state[own].size, self.state[edge.other].size)
            best = max(best, <long long>mean(edge, size) << 32 | HUGE - edge.other)
        return HUGE - <int>(best & 0xFFFFFFFFLL), <int>(best >> 32)

    cdef inline void absorb(self, int own, int other) noexcept:
        """Makes `own` part of `other`."""
        cdef int a = own, _
        for _ in range(self.state[own].size):
            self.group[a], a = other, self.after[a]
        self.after[own], self.after[other] = self.after[other], self.after[own]
        self.runs[self.state[other].last_run].after = own
        self.state[other] = Group(self.state[other].size + self.state[own].size,
                                  self.state[own].last_run, HUGE)
        self.state[own].size = 0

    cdef int line_up(self, int floor) noexcept:
        """Puts into `order` the groups that might merge, by size and then name."""
        cdef int i, own, alive = 0, size = 0, largest = 0
        cdef const Group* state = self.state
        for i in range(self.alive):
            own = self.names[alive] = self.seen[size] = self.names[i]
            alive += state[own].size > 0
            size += (state[own].size > 0) & (state[own].ceiling > floor)
            largest = max(largest, state[own].size)
        self.alive = alive
        for i in range(largest + 2):
            self.tally[i] = 0
        for i in range(size):
            self.tally[state[self.seen[i]].size + 1] += 1
        for i in range(largest):
            self.tally[i + 1] += self.tally[i]
        for i in range(size):
            own = self.seen[i]
            self.order[self.tally[state[own].size]] = own
            self.tally[state[own].size] += 1
            self.state[own].ceiling = HUGE - 1
        return size

    def merge(self, double above):
        cdef int floor = <int>(above * ONE), i, own, other, score, merged = 0
        for i in range(self.line_up(floor)):
            own = self.order[i]
            if self.state[own].ceiling == HUGE:
                continue    # It has grown in this sweep, and waits for the next.
            self.gather(own)
            other, score = self.contract(own)
            self.state[own].ceiling = score
            if score > floor:
                self.absorb(own, other)
                merged += 1
        return merged

    def unite(self, const long long[::1] labels):
        cdef int* stack = &self.seen[0]
        cdef const Edge* edge
        cdef int name, a, e, size
        for name in range(self.count):
            stack[0], size = name, self.group[name] == name
            while size:
                size -= 1
                a = stack[size]
                for e in range(self.runs[a].size):
                    edge = self.edges + self.runs[a].start + e
                    if ((edge.score > 0) & (labels[edge.other] == labels[name])
                            & (self.group[edge.other] != name)):
                        self.absorb(edge.other, name)
                        stack[size], size = edge.other, size + 1

    cdef int[::1] by_slot(self):
        cdef int[::1] groups = np.empty(self.links.capacity, np.int32)
        cdef int a
        for a in range(self.count):
            groups[self.links.slot[a]] = self.group[a]
        return groups

    def scores(self, const long long[::1] groups):
        cdef int[::1] by_slot = self.by_slot()
        cdef long long[::1] totals = np.zeros(self.count, np.int64)
        cdef const List* own
        cdef int a, e, total
        for a in range(self.count):
            if groups[a] >= 0:
                own, total = visit(self.links.lists, &self.links.slot[0], a, self.count), 0
                for e in range(own.size):
                    total += own.links[e].score & -(by_slot[own.links[e].other] == groups[a])
                totals[a] = total
        return totals.base / ONE

    def move(self):
        cdef int[::1] by_slot = self.by_slot()
        cdef long long[:, ::1] found = np.empty((3, self.count), np.int64)
        cdef const int* slot = &self.links.slot[0]
        cdef const List* own
        cdef int a, e, group, staying, rival, pull, score, same
        for a in range(self.count):
            own, group, rival = visit(self.links.lists, slot, a, self.count), self.group[a], -1
            staying = pull = 0
            for e in range(own.size):
                score, same = own.links[e].score, -(by_slot[own.links[e].other] == group)
                staying += score & same
                pull += score & ~(same | score >> 31)
            if pull > max(min(staying, ONE), 0):
                rival, pull = self.best_rival(own, &by_slot[0], group)
                if pull > max(staying, 0):
                    group, rival, staying, pull = rival, group, pull, staying
                    self.group[a] = by_slot[slot[a]] = group
            found[0, a], found[1, a], found[2, a] = staying, rival if pull > ONE else -1, pull
        return found.base[0] / ONE, found.base[1], found.base[2] / ONE

    cdef (int, int) best_rival(self, const List* own, const int* by_slot, int group) noexcept:
        """The other group that a piece has the highest positive score with, or -1, and that."""
        cdef int e, other, score, rival = -1, best = 0
        for e in range(own.size):
            self.sums[by_slot[own.links[e].other]].score += own.links[e].score
        for e in range(own.size):
            other = by_slot[own.links[e].other]
            score, self.sums[other].score = self.sums[other].score, 0
            if other != group and (score > best or score == best and other < rival):
                rival, best = other, score
        return rival, best
