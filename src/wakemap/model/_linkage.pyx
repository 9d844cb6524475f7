# cython: boundscheck=False, wraparound=False, cdivision=True, initializedcheck=False
"""Keeps the links between pieces up to date, at a cost that follows the number of changed pieces.

The links are a function of the set of pieces, in three steps:

1. Each piece is compared with its close neighbours.
2. A piece that its close friends do not surround, as in a lane, is *lonely*. It is compared with
   all that lies within a longer reach, and paired with those that run abreast of it.
3. A pair abreast counts against, unless a friend of either lies between them. A corner counts for,
   unless a friend of either carries its flow straight on.

A step is redone for the pieces whose inputs to it have changed.
"""

import numpy as np

from libc.math cimport INFINITY, fabs, sqrt

from wakemap.model._links cimport ABREAST, ANY, CLOSE, CORNER, FAR, FRIEND, ONE, Link, Links, List
from wakemap.model._pair cimport Node, Rules, Verdict, compare, distance2, measure, side_by_side

cdef enum:
    MEAN_LINKS = 64         # With more than this many links for each piece,
    SPARE_LINKS = 65536     # and these, the water is *crowded*. All is then linked afresh,
    FULL = 256              # and no link is made between two pieces that both have this many.

cdef struct Key:            # What the search for neighbours needs of a piece.
    double x, y, radius, u, v, tolerance
    bint lonely
    unsigned char due       # This step has yet to link it.
    unsigned char stirred   # Its friends have changed.

cdef struct Block:          # One stream's pieces: the box of their centres, and the largest radius.
    double west, south, east, north, radius
    int start, stop


cdef inline bint is_close(const Key* p, const Key* q) noexcept nogil:
    """Near and alike, or on the same spot. Without branches: most pairs fail, unpredictably."""
    cdef double radius = p.radius + q.radius, du = p.u - q.u, dv = p.v - q.v
    cdef double apart = max(fabs(p.x - q.x), fabs(p.y - q.y))
    cdef bint alike = du * du + dv * dv < p.tolerance + q.tolerance
    return (alike & (apart < radius)) | (4 * apart < radius)


cdef inline bint within(const Key* p, const Key* q, double stretch) noexcept nogil:
    return max(fabs(p.x - q.x), fabs(p.y - q.y)) < stretch * (p.radius + q.radius)


cdef inline double ahead(const Node* node, const Key* other) noexcept nogil:
    return node.piece.ex * (other.x - node.piece.x) + node.piece.ey * (other.y - node.piece.y)


cdef inline long long metres(double offset) noexcept nogil:
    return <long long>max(-1e6, min(offset, 1e6))


cdef class Linker(Links):
    cdef Rules rules
    cdef bytearray node_bytes, key_bytes, block_bytes
    cdef Node* nodes        # By slot.
    cdef Key* keys          # By slot.
    cdef Block* blocks
    cdef int block_count
    cdef int[::1] near, found   # Scratch: blocks, and slots.
    cdef long long total, budget    # Links.
    cdef bint crowded

    def __init__(self, const double[::1] rules):
        self.rules = (<const Rules*>&rules[0])[0]
        self.node_bytes, self.key_bytes = bytearray(), bytearray()

    def update(self, const double[:, ::1] moments, const long long[::1] starts):
        cdef const long long[::1] new
        cdef int a, i
        cdef bint done = False
        vacated, new = self.reseat(moments)
        self.make_room()
        for a in vacated.tolist():
            self.unlink(a, ANY)
        for i in range(new.shape[0]):
            self.admit(self.slot[new[i]], &moments[new[i], 0])
        self.index(starts)
        self.budget = MEAN_LINKS * moments.shape[0] + SPARE_LINKS
        if not self.crowded:
            with nogil:
                done = self.relink(new)
        # Only linking from nothing shows whether these pieces are crowded, whatever came before.
        if not done and not self.link_afresh(False):
            self.link_afresh(True)

    cdef bint link_afresh(self, bint crowded) except -1:
        cdef const long long[::1] every = np.arange(self.slot.shape[0])
        cdef int a
        for a in range(self.capacity):
            self.lists[a].size = 0
        self.total, self.crowded = 0, crowded
        with nogil:
            return self.relink(every)

    cdef inline bint is_over(self) noexcept nogil:
        return self.total > self.budget and not self.crowded

    cdef void make_room(self) except *:
        self.node_bytes.extend(bytes(self.capacity * sizeof(Node) - len(self.node_bytes)))
        self.key_bytes.extend(bytes(self.capacity * sizeof(Key) - len(self.key_bytes)))
        self.nodes, self.keys = <Node*><char*>self.node_bytes, <Key*><char*>self.key_bytes
        self.found = np.empty(self.capacity + 1, np.int32)

    cdef void admit(self, int a, const double* moments) noexcept nogil:
        cdef Node* node = &self.nodes[a]
        measure(node, moments, &self.rules)
        self.keys[a] = Key(
            node.piece.x, node.piece.y, sqrt(self.rules.close / 2 * max(node.xx, node.yy)),
            node.piece.u, node.piece.v, self.rules.alike * node.piece.speed * node.piece.speed,
            False, False, True,
        )

    cdef void index(self, const long long[::1] starts) except *:
        cdef Block* block
        cdef const Key* key
        cdef int s, i
        self.block_count = starts.shape[0] - 1
        self.block_bytes = bytearray(self.block_count * sizeof(Block))
        self.blocks = <Block*><char*>self.block_bytes
        self.near = np.empty(self.block_count + 1, np.int32)
        for s in range(self.block_count):
            block = &self.blocks[s]
            block[0] = Block(INFINITY, INFINITY, -INFINITY, -INFINITY, 0, starts[s], starts[s + 1])
            for i in range(block.start, block.stop):
                key = &self.keys[self.slot[i]]
                block.west, block.east = min(block.west, key.x), max(block.east, key.x)
                block.south, block.north = min(block.south, key.y), max(block.north, key.y)
                block.radius = max(block.radius, key.radius)

    cdef bint relink(self, const long long[::1] places) except -1 nogil:
        """The three steps, for pieces that have no links yet and for those that they affect.
        False if it gave up, for passing the budget."""
        cdef Key* key
        cdef int i
        cdef bint lonely
        for i in range(places.shape[0]):
            key = &self.keys[self.slot[places[i]]]
            key.due = key.stirred = True
        self.link_due(False)
        if self.is_over():
            return False
        for i in range(places.shape[0]):
            self.keys[self.slot[places[i]]].due = True
        for i in range(self.slot.shape[0]):
            key = &self.keys[self.slot[i]]
            if key.stirred:
                lonely = not self.is_surrounded(self.slot[i])
                if lonely != key.lonely:
                    key.lonely, key.due = lonely, True
                    self.unlink(self.slot[i], FAR | ABREAST)
        self.link_due(True)
        if self.is_over():
            return False
        for i in range(self.slot.shape[0]):
            if self.keys[self.slot[i]].stirred:
                self.reweigh(self.slot[i])
        return True

    cdef int link_due(self, bint far) except -1 nogil:
        """Links each piece that is due with those that are not, or no longer."""
        cdef double stretch = sqrt(1.2 * self.rules.far / self.rules.close) if far else 1
        cdef int s, i, k, a, b, near
        for s in range(self.block_count):
            near = -1
            for i in range(self.blocks[s].start, self.blocks[s].stop):
                a = self.slot[i]
                if not self.keys[a].due:
                    continue
                if self.is_over():
                    return 0
                if near < 0:
                    near = self.near_blocks(&self.blocks[s], stretch)
                for k in range(self.search(&self.keys[a], near, stretch, far)):
                    b = self.found[k]
                    if not far:
                        self.link(a, b, CLOSE)
                        continue
                    if not is_close(&self.keys[a], &self.keys[b]):
                        self.link(a, b, FAR)
                    if side_by_side(&self.nodes[a], &self.nodes[b], &self.rules):
                        self.add(a, Link(b, 0, 0, ABREAST))
                self.keys[a].due = False

    cdef int near_blocks(self, const Block* own, double stretch) noexcept nogil:
        cdef const Block* other
        cdef int s, size = 0
        cdef double apart
        for s in range(self.block_count):
            other = &self.blocks[s]
            apart = max(other.west - own.east, own.west - other.east,
                        other.south - own.north, own.south - other.north)
            self.near[size] = s
            size += apart < stretch * (own.radius + other.radius)
        return size

    cdef int search(self, const Key* key, int near, double stretch, bint far) noexcept nogil:
        """Fills `found` from the near blocks, in the order of places."""
        cdef const int* slot = &self.slot[0]
        cdef int* found = &self.found[0]
        cdef const Block* block
        cdef const Key* other
        cdef int s, i, size = 0
        cdef double apart
        for s in range(near):
            block = &self.blocks[self.near[s]]
            apart = max(block.west - key.x, key.x - block.east,
                        block.south - key.y, key.y - block.north)
            if not apart < stretch * (key.radius + block.radius):
                continue
            for i in range(block.start, block.stop):
                other, found[size] = &self.keys[slot[i]], slot[i]
                if other.due:
                    continue
                if not far:
                    size += is_close(key, other)
                elif key.lonely | other.lonely:
                    size += within(key, other, stretch)
        return size

    cdef inline int link(self, int a, int b, int kind) except -1 nogil:
        cdef Verdict verdict = compare(&self.nodes[a], &self.nodes[b], &self.rules)
        if verdict.odds > 0:
            kind |= FRIEND | CORNER if verdict.corner else FRIEND
        if fabs(verdict.odds) > 0:
            self.add(a, self.weighed(a, b, verdict.odds, verdict.closeness, kind))

    cdef inline Link weighed(self, int a, int b, double odds, double closeness,
                             int kind) noexcept nogil:
        cdef double m = self.nodes[a].piece.n, n = self.nodes[b].piece.n
        cdef double few = self.rules.friend_vessels if odds > 0 else self.rules.foe_vessels
        cdef int weight = 1 + <int>(ONE * closeness * (m * n) / ((m + few) * (n + few)))
        weight = min(weight, ONE - 1)
        return Link(b, <short>(odds * weight), weight, kind)

    cdef inline int add(self, int a, Link link) except -1 nogil:
        cdef int b = link.other
        if self.crowded and min(self.lists[a].size, self.lists[b].size) >= FULL:
            return 0
        self.total += 1
        self.append(a, link)
        link.other = a
        self.append(b, link)
        if link.kind & (FRIEND | ABREAST):
            self.keys[a].stirred = self.keys[b].stirred = True

    cdef void unlink(self, int a, int kinds) noexcept nogil:
        cdef Link* link
        cdef int e
        for e in reversed(range(self.lists[a].size)):
            link = &self.lists[a].links[e]
            if link.kind & kinds:
                if link.kind & FRIEND:
                    self.keys[link.other].stirred = True
                self.remove(a, link)
                self.total -= 1

    cdef bint is_surrounded(self, int a) noexcept nogil:
        """Whether a piece lies in a broad field: its close friends spread out in two dimensions.
        The sums are of integers, so their order does not matter."""
        cdef const List* own = &self.lists[a]
        cdef long long xx = 0, xy = 0, yy = 0, dx, dy
        cdef int e, friends = 0
        for e in range(own.size):
            if own.links[e].kind & ~CORNER == CLOSE | FRIEND:
                dx = metres(self.keys[own.links[e].other].x - self.keys[a].x)
                dy = metres(self.keys[own.links[e].other].y - self.keys[a].y)
                xx, xy, yy, friends = xx + dx * dx, xy + dx * dy, yy + dy * dy, friends + 1
        cdef double trace = xx + yy
        return friends >= 3 and <double>xx * yy - <double>xy * xy > 0.12 * trace * trace

    cdef void reweigh(self, int a) noexcept nogil:
        """The third step, for the links of one piece."""
        cdef Link* link
        cdef Link* twin
        cdef Verdict verdict
        cdef int e, b
        self.keys[a].stirred = False
        for e in range(self.lists[a].size):
            link = &self.lists[a].links[e]
            b = link.other
            if not link.kind & (ABREAST | CORNER) or self.keys[b].stirred:
                continue    # If the other is stirred, its turn is yet to come.
            link.score = link.weight = 0
            if link.kind == ABREAST:
                if not self.covers(a, b) and not self.covers(b, a):
                    link[0] = self.weighed(a, b, -self.rules.gap_odds, 1, ABREAST)
            elif not self.goes_on(a, b) and not self.goes_on(b, a):
                verdict = compare(&self.nodes[a], &self.nodes[b], &self.rules)
                link[0] = self.weighed(a, b, verdict.odds, verdict.closeness, link.kind)
            twin = self.twin(a, link)
            twin.score, twin.weight = link.score, link.weight

    cdef bint goes_on(self, int a, int b) noexcept nogil:
        """Whether a friend carries a's flow on with no corner, at the end where b lies."""
        cdef const Node* node = &self.nodes[a]
        cdef const List* own = &self.lists[a]
        cdef double side = 1 if ahead(node, &self.keys[b]) > 0 else -1
        cdef double beyond = self.rules.onward * node.length
        cdef int e
        for e in range(own.size):
            if own.links[e].kind & (FRIEND | CORNER) == FRIEND:
                if side * ahead(node, &self.keys[own.links[e].other]) > beyond:
                    return True
        return False

    cdef bint covers(self, int a, int b) noexcept nogil:
        """Whether one of a's friends lies between it and b."""
        cdef double x = (self.keys[a].x + self.keys[b].x) / 2
        cdef double y = (self.keys[a].y + self.keys[b].y) / 2
        cdef const List* own = &self.lists[a]
        cdef const Node* c
        cdef int e
        for e in range(own.size):
            if own.links[e].kind & FRIEND and own.links[e].other != b:
                c = &self.nodes[own.links[e].other]
                if distance2(c.xx, c.xy, c.yy, x - c.piece.x, y - c.piece.y) < self.rules.cover:
                    return True
        return False
