# The links between pieces, as each piece's list. A piece keeps its *slot* while it is unchanged;
# its *place* is its position in the latest input. Slots and the order within a list depend on the
# history of inputs, so no result may depend on them.

cdef enum:
    ONE = 256               # The weight of a full link, and a mean score of one nat.

cdef enum:                  # The bits of a link's kind.
    CLOSE = 1
    FAR = 2
    ABREAST = 4             # Has no weight while a third piece fills the gap.
    FRIEND = 8              # Besides CLOSE or FAR: the odds are positive.
    CORNER = 16             # Besides FRIEND: only as a corner. No weight if the lane goes on.
    ANY = 31

cdef struct Link:
    int other               # A slot.
    short score             # Log odds times weight.
    unsigned char weight, kind

cdef struct List:
    Link* links
    int size, room


cdef extern from *:
    void __builtin_prefetch(const void*) noexcept nogil


cdef inline const List* visit(const List* lists, const int* slot, int a, int count) noexcept nogil:
    """The list of the piece at a place, for a loop over all places. The lists lie scattered in
    memory, so it asks the processor for one that the loop will soon need."""
    cdef const char* ahead = <const char*>lists[slot[min(a + 8, count - 1)]].links
    cdef int line
    for line in range(4):
        __builtin_prefetch(ahead + 64 * line)
    return &lists[slot[a]]


cdef class Links:
    cdef int capacity       # Slots.
    cdef List* lists        # By slot.
    cdef int[::1] place     # By slot, or -1.
    cdef int[::1] slot      # By place.
    cdef const double[:, ::1] moments   # By place.

    cdef int[::1] recognise(self, const double[:, ::1] moments)
    cdef tuple reseat(self, const double[:, ::1] moments)
    cdef int append(self, int a, Link link) except -1 nogil
    cdef Link* twin(self, int a, const Link* link) noexcept nogil
    cdef void remove(self, int a, Link* link) noexcept nogil
