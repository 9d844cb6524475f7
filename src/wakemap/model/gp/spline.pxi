# Quadratic B-splines on a square grid, a Matern prior on their weights, and normal equations.

cdef enum:
    MAX_KNOTS = 24
    MAX_SIZE = MAX_KNOTS * MAX_KNOTS
    MAX_WIDTH = 2 * MAX_KNOTS + 3
    # A spline overlaps itself and twelve later ones. That of k is k % 5 east and k // 5 north,
    # or for k % 5 above 2, five further west and one further north.
    OVERLAPS = 13

cdef enum:  # The lanes of the normal equations.
    MEANS, SLOPES, PRIOR

cdef double KAPPA_PER_M = 1e-4
cdef double[3][3] DIFFERENCES = [[1, 0, 0], [1, -1, 0], [1, -2, 1]]

cdef struct Grid:
    double x0, y0, spacing_m
    int columns, rows, size
    int overlap[OVERLAPS]  # How much later each of them is.

cdef struct Equation:  # Of one spline.
    Lanes gram[OVERLAPS]
    Lanes moment


cdef inline int splines(double position, int knots, double* value, double* slope) noexcept nogil:
    position = min(max(position, 0), knots - 2)
    cdef int first = min(<int>position, knots - 3)
    cdef double t = position - first
    value[0], value[1], value[2] = (1 - t) * (1 - t) / 2, 0.5 + t * (1 - t), t * t / 2
    slope[0], slope[1], slope[2] = t - 1, 1 - 2 * t, t
    return first


cdef inline int basis_at(
    const Grid* grid, double x, double y, Lanes level, Lanes dx, Lanes dy, Lanes* terms
) noexcept nogil:
    """The first of the nine splines that are not zero at a place. Sets their `terms`: `level`
    times the value, plus the change over (dx, dy)."""
    cdef double[3] a, b, da, db
    cdef double scale = 1 / grid.spacing_m
    cdef int column = splines((x - grid.x0) * scale, grid.columns, a, da)
    cdef int row = splines((y - grid.y0) * scale, grid.rows, b, db)
    for j in range(3):
        for i in range(3):
            terms[3 * j + i] = (level * a[i] + dx * scale * da[i]) * b[j]
            terms[3 * j + i] += dy * scale * db[j] * a[i]
    return row * grid.columns + column


cdef inline int place(int p, int columns) noexcept nogil:
    """How much later than the first of nine splines another is."""
    return p // 3 * columns + p % 3


cdef inline void absorb(
    Equation* first, int columns, const Lanes* terms, Lanes w, Lanes value
) noexcept nogil:
    cdef Equation* equation
    cdef Lanes weighted
    cdef int p, q
    for p in range(9):
        equation = first + place(p, columns)
        weighted = w * terms[p]
        equation.moment += weighted * value
        for q in range(p, 9):
            equation.gram[place(q, 5) - place(p, 5)] += weighted * terms[q]


cdef inline void penalise(
    const Grid* grid, Equation* equations, int across, int up, double w
) noexcept nogil:
    """Adds to the prior w times the square of every finite difference of these two orders."""
    cdef double[9] term
    cdef Equation* equation
    cdef Lanes product
    cdef int p, q, k
    for p in range(9):
        term[p] = DIFFERENCES[up][p // 3] * DIFFERENCES[across][p % 3]
    for p in range(9):
        for q in range(p, 9):
            if term[p] * term[q] == 0:
                continue
            product = four(0, 0, w * term[p] * term[q], 0)
            k = place(q, 5) - place(p, 5)
            for row in range(grid.rows - up):
                equation = equations + row * grid.columns + place(p, grid.columns)
                for column in range(grid.columns - across):
                    equation[column].gram[k] += product


cdef inline void set_prior(const Grid* grid, Equation* equations) noexcept nogil:
    """The precision of a Matern field, (kappa**2 - Laplacian)**2, in finite differences."""
    cdef double kappa2 = KAPPA_PER_M * grid.spacing_m * KAPPA_PER_M * grid.spacing_m
    cdef double[3] by_order = [kappa2 * kappa2, 2 * kappa2, 1]
    cdef int up, across
    for up in range(3):
        for across in range(3 - up):
            penalise(grid, equations, across, up, by_order[up + across] * (1 + up * across))


cdef inline Lanes explained(
    const Grid* grid, const Equation* equations, const double* weights
) noexcept nogil:
    """What these weights take off the weighted sum of squares: 2 moment^T x - x^T gram x."""
    cdef Lanes total = lanes(0), image
    for i in range(grid.size):
        image = equations[i].moment - equations[i].gram[0] * (weights[i] / 2)
        for k in range(1, OVERLAPS):
            image -= equations[i].gram[k] * weights[i + grid.overlap[k]]
        total += image * weights[i]
    return 2 * total
