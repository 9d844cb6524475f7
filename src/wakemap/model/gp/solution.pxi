# Every pattern's answers at some points, kept small until their candidates are asked for.

cdef void* resized(void* memory, size_t size) except NULL nogil:
    memory = realloc(memory, size + 1)
    if not memory:
        with gil:
            raise MemoryError
    return memory


cdef inline bint overlap(Box a, Box b, double margin_m) noexcept nogil:
    return (
        (a.x0 <= b.x1 + margin_m) & (b.x0 <= a.x1 + margin_m)
        & (a.y0 <= b.y1 + margin_m) & (b.y0 <= a.y1 + margin_m)
    )


cdef inline double corner(double position_m) noexcept nogil:
    return floor(position_m / COARSEST_M) * COARSEST_M


cdef class Solution:
    cdef const double[::1] x, y
    cdef double novelty
    cdef Point* points
    cdef Kept* kept
    cdef Kept* fresh
    cdef int size, count
    cdef int* chosen  # The points within one pattern's reach.

    def __cinit__(self, const double[::1] x, const double[::1] y, double novelty):
        if len(x) != len(y):
            raise ValueError("x and y differ in length")
        self.x, self.y, self.size, self.novelty = x, y, len(x), novelty
        self.chosen = <int*>resized(NULL, self.size * sizeof(int))
        self.fresh = <Kept*>resized(NULL, self.size * sizeof(Kept))
        self.points = <Point*>resized(NULL, self.size * sizeof(Point))
        memset(self.points, 0, self.size * sizeof(Point))

    def __dealloc__(self):
        free(self.points)
        free(self.kept)
        free(self.fresh)
        free(self.chosen)

    cdef int choose(self, const Piece* whole, Box* box) noexcept nogil:
        """Lists and counts the points that a pattern may reach, and puts a box around them."""
        cdef double x, y, x0 = INFINITY, y0 = INFINITY, x1 = -INFINITY, y1 = -INFINITY
        cdef double reach_m = whole.reach_m
        cdef Box own = whole.box
        cdef int count = 0
        for i in range(self.size):
            x, y = self.x[i], self.y[i]
            if own.x0 - reach_m < x < own.x1 + reach_m and own.y0 - reach_m < y < own.y1 + reach_m:
                x0, y0, x1, y1 = min(x0, x), min(y0, y), max(x1, x), max(y1, y)
                self.chosen[count] = i
                count += 1
        # Widened, since single precision is up to 2 m off at the edge of the quadtree.
        box[0] = Box(x0 - 4, y0 - 4, x1 + 4, y1 + 4)
        return count

    cdef int add(
        self, Walk* walk, const Piece* whole, const Piece** pieces, int piece_count, double age_s
    ) except -1 nogil:
        """Answers for one pattern: for `whole`, which is the sum of the `pieces`."""
        cdef Tile root
        cdef Box asked, tiles
        cdef int count = 0
        cdef bint reaches = False
        root.points, root.point_count = self.chosen, self.choose(whole, &asked)
        if not (piece_count and root.point_count):
            return 0
        root.x0, root.y0 = corner(asked.x0), corner(asked.y0)
        tiles = Box(root.x0, root.y0, corner(asked.x1) + COARSEST_M, corner(asked.y1) + COARSEST_M)
        root.level, root.side_m = -1, 2 * COARSEST_M
        while root.side_m < max(tiles.x1 - root.x0, tiles.y1 - root.y0):
            root.level, root.side_m = root.level - 1, 2 * root.side_m
        cdef double margin_m = max(WINDOW * COARSEST_M, whole.reach_m)
        for i in range(piece_count):
            if overlap(pieces[i].box, tiles, margin_m):
                count += pieces[i].count
                reaches |= overlap(pieces[i].box, asked, pieces[i].reach_m)
        if not reaches:  # Which saves fitting the trend.
            return 0
        cdef size_t most = <size_t>self.count + root.point_count
        self.kept = <Kept*>resized(self.kept, most * sizeof(Kept))
        cdef size_t stacked = <size_t>count * (LEVELS + 2 - root.level)
        cdef const Cell** stack = <const Cell**>resized(
            NULL, stacked * sizeof(Cell*) + count * (sizeof(Footprint) + sizeof(Cell))
        )
        walk.footprints = <Footprint*>(stack + stacked)
        cdef Cell* cells = <Cell*>(walk.footprints + count)
        count = 0
        for i in range(piece_count):
            for j in range(pieces[i].count if overlap(pieces[i].box, tiles, margin_m) else 0):
                cells[count], stack[count] = cells_of(pieces[i])[j], cells + count
                count += 1
        if walk.label != NO_PATTERN:
            walk.trend.grid, walk.trend.level = lay_out(whole.box), whole.speed / whole.metres
            walk.pattern.track_m = 256 + 2 / 3.0 * walk.trend.level * max(age_s, 0)
            fit_trend(&walk.trend, pieces, piece_count, walk.pattern.track_m, asked.y0)
            subtract_trend(&walk.trend, cells, count)
            # Slopes that the trend cannot explain show that speed has finer detail.
            doubt = min(walk.trend.doubt, 100)
            walk.pattern.least_amplitude = 1e-3 * (doubt * sqrt(doubt) + 0.1)
        walk.x, walk.y, walk.points = &self.x[0], &self.y[0], self.points
        walk.fresh = self.fresh
        memset(walk.cached, 0, sizeof(walk.cached))
        descend(walk, &root, stack, count)
        free(stack)
        # Kept in the points' order, which is how they will be read.
        for i in range(self.size):
            if self.points[i].last == FRESH:
                self.kept[self.count], self.points[i].last = self.fresh[i], self.count
                self.count += 1
        return 0

    def columns(self, Py_ssize_t first, Py_ssize_t last):
        """The fields of `Candidates`, for the points from `first` up to `last`."""
        cdef Py_ssize_t room = 0, most = 0, at = 0
        cdef const double* values
        first, last = max(first, 0), min(last, self.size)
        for point in range(first, last):
            room += self.points[point].count + 1
            most = max(most, self.points[point].count + 1)
        found = np.empty(room, np.int64), np.empty(room, np.int64), np.empty(room)
        found += np.empty((room, 2)), np.empty((room, 2, 2)), np.empty((room, 2, 2))
        cdef int64_t[::1] points = found[0], patterns = found[1]
        cdef double[::1] weight = found[2]
        cdef double[:, ::1] mean = found[3]
        cdef double[:, :, ::1] cov = found[4], mean_cov = found[5]
        cdef Candidate* some = <Candidate*>resized(NULL, most * (sizeof(Candidate) + sizeof(void*)))
        cdef Candidate** offered = <Candidate**>(some + most)
        for point in range(first, last):
            for i in range(rank(self.points[point], self.kept, self.novelty, some, offered)):
                values = offered[i].values
                points[at], patterns[at], weight[at] = point, offered[i].pattern, values[WEIGHT]
                for p in range(2):
                    mean[at, p] = values[MEAN + p]
                    for q in range(2):
                        cov[at, p, q] = values[COV + p + q]
                        mean_cov[at, p, q] = values[MEAN_COV + p + q]
                at += 1
        free(some)
        return tuple([column[:at] for column in found])
