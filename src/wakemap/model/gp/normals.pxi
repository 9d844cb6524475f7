# One pattern's normal equations for its trend, kept from map to map.
#
# Each term is rounded to a multiple of 2**-24, so sums are exact while they stay below 2**29. Then
# taking a cell out undoes putting it in, and the sums do not depend on the maps that came before.

cdef double SHARED_M = 1800  # The length of track over which a vessel's own speed counts once.
cdef double EXACT_BELOW = 2.0**29

cdef struct Totals:  # In the lanes of the equations.
    Lanes mass, sum, square
    Lanes others  # The scatter of speed within cells, and the number of slopes.

cdef struct Member:
    const Piece* piece
    int body


cdef void* resized(void* memory, size_t size) except NULL nogil:
    memory = realloc(memory, size + 1)
    if not memory:
        with gil:
            raise MemoryError
    return memory


cdef inline Lanes on_grid(Lanes term) noexcept nogil:
    return (term + 402653184.0) - 402653184.0  # 1.5 * 2**28


cdef wide absorb(
    const Grid* grid, Equation* equations, Totals* totals, const Piece* piece, double sign
) noexcept nogil:
    cdef Lanes w, value, weighted, size = lanes(0)
    cdef Lanes[9] terms
    cdef Equation* equation
    cdef const Cell* cell
    cdef double passes, scatter
    cdef int first, columns = grid.columns, p, q
    for j in range(piece.count):
        cell = cells_of(piece) + j
        first = basis_at(
            grid, cell.x, cell.y, four(1, 0, 0, 1), four(0, cell.east, 0, 0),
            four(0, cell.north, 0, 0), terms,
        )
        passes = cell.metres / SHARED_M
        w = sign * four(passes, cell.run_weight, 0, passes)
        value = four(cell.speed, cell.run_slope, 0, 1)
        for p in range(9):
            equation = equations + first + place(p, columns)
            weighted = w * terms[p]
            equation.moment += on_grid(weighted * value)
            for q in range(p, 9):
                equation.gram[place(q, 5) - place(p, 5)] += on_grid(weighted * terms[q])
        scatter = passes * (cell.scatter[0] + cell.slope[1][SPEED] * cell.slope[1][SPEED])
        totals.square += on_grid(w * value * value)
        totals.others += on_grid(sign * four(scatter, cell.run_weight > 0, 0, 0))


cdef class Normals:
    cdef Grid grid
    cdef Totals totals
    cdef Equation* equations
    cdef Member* members
    cdef int count
    cdef tuple bodies  # Which hold the members' pieces.

    def __dealloc__(self):
        free(self.equations)
        free(self.members)

    cdef int follow(self, tuple bodies, Box box, const Member* members, int count) except -1:
        """Brings the equations to these members, which are in the order of their bodies."""
        cdef Grid grid = lay_out(box)
        if not (
            self.count and memcmp(&grid, &self.grid, sizeof(Grid)) == 0 and self.is_exact()
            and self.edit(members, count, False) < count
        ):
            self.count = 0
            self.equations = <Equation*>resized(self.equations, grid.size * sizeof(Equation))
            memset(self.equations, 0, grid.size * sizeof(Equation))
            memset(&self.totals, 0, sizeof(Totals))
            self.grid = grid
            set_prior(&grid, self.equations)
        self.edit(members, count, True)
        self.count = 0
        self.members = <Member*>resized(self.members, count * sizeof(Member))
        memcpy(self.members, members, count * sizeof(Member))
        self.count, self.bodies = count, bodies
        return 0

    cdef bint is_exact(self) noexcept:
        return True

    cdef int edit(self, const Member* new, int count, bint really) noexcept:
        """Counts the pieces that must go out or come in and, if `really`, moves them."""
        cdef const Member* old = self.members
        cdef int i = 0, j = 0, edits = 0
        while i < self.count or j < count:
            if i < self.count and j < count and old[i].piece == new[j].piece:
                i, j = i + 1, j + 1
                continue
            edits += 1
            if j == count or i < self.count and old[i].body <= new[j].body:
                if really:
                    absorb(&self.grid, self.equations, &self.totals, old[i].piece, -1)
                i += 1
            else:
                if really:
                    absorb(&self.grid, self.equations, &self.totals, new[j].piece, 1)
                j += 1
        return edits
