# Symmetric banded matrices. Entry (i, i + k) is at entries[i * stride + k], for 0 <= k < width.
# Each row ends in BLOCK zeros or more, so that whole blocks can be read from anywhere in it.

cdef enum:
    BLOCK = 4 * LANES
    MAX_STRIDE = MAX_WIDTH + BLOCK + LANES

cdef struct Band:
    double* entries
    int size, width, stride


cdef inline void subtract_rows(
    double* block, const double* rows, int row_step, const double* scales, int scale_step, int count
) noexcept nogil:
    """Takes from BLOCK values some rows, each times its scale."""
    cdef Lanes* total = lanes_at(block)
    cdef Lanes a = total[0], b = total[1], c = total[2], d = total[3]
    for _ in range(count):
        a -= scales[0] * lanes_at(rows)[0]
        b -= scales[0] * lanes_at(rows)[1]
        c -= scales[0] * lanes_at(rows)[2]
        d -= scales[0] * lanes_at(rows)[3]
        rows += row_step
        scales += scale_step
    total[0] = a
    total[1] = b
    total[2] = c
    total[3] = d


cdef inline void band_factor(Band band, Lanes* sides) noexcept nogil:
    """Overwrites a positive definite matrix with U of U^T U, whose diagonal is kept inverted, and
    four right-hand sides b with the y of U^T y = b."""
    cdef int down = band.stride - 1, above, k
    cdef double inverse
    cdef double* row
    cdef Lanes even, odd
    for i in range(band.size):
        row = band.entries + i * band.stride
        for block in range(runs_of(BLOCK, band.width)):
            k = block * BLOCK
            above = min(i, band.width - 1 - k)
            subtract_rows(row + k, row + k - above * down, down, row - above * down, down, above)
        above = min(i, band.width - 1)
        even = sides[i]
        odd = lanes(0)
        for k in range(above, 1, -2):
            even -= row[-k * down] * sides[i - k]
            odd -= row[(1 - k) * down] * sides[i - k + 1]
        if above & 1:
            odd -= row[-down] * sides[i - 1]
        inverse = 1 / sqrt(max(row[0], 1e-12))
        sides[i] = (even + odd) * inverse
        for k in range(runs_of(LANES, band.width)):
            lanes_at(row)[k] *= inverse
        row[0] = inverse


cdef inline void band_solve(Band band, Lanes* sides, double* x) noexcept nogil:
    """Solves U x = y for the first of the sides. `x` has room for MAX_STRIDE more."""
    cdef const double* row
    cdef Lanes far
    cdef double total
    cdef int k
    memset(x + band.size, 0, MAX_STRIDE * sizeof(double))
    for i in range(band.size - 1, -1, -1):
        row = band.entries + i * band.stride
        # The newest values are read singly: a wide read would wait until they had been stored.
        far = lanes(0)
        for k in range(2, runs_of(LANES, band.width)):
            far += lanes_at(row)[k] * lanes_at(x + i)[k]
        total = lane(sides[i], 0) - sum_of(far)
        for k in range(2 * LANES - 1, 0, -1):
            total -= row[k] * x[i + k]
        x[i] = total * row[0]


cdef inline void band_invert_row(Band band, int i) noexcept nogil:
    """Takahashi's recursion: overwrites a row of U with the inverse's, once all later ones are.

    Entry (i + k, i) goes to offset -k of its row, where it overwrites what is no longer needed.
    """
    cdef double[MAX_STRIDE] found
    cdef double* row = band.entries + i * band.stride
    cdef int down = band.stride - 1, below = min(band.width, band.size - i) - 1, k
    cdef double inverse = row[0], diagonal = inverse
    memset(found, 0, sizeof(found))
    for block in range(runs_of(BLOCK, below)):
        k = 1 + block * BLOCK
        subtract_rows(found + k, row + down + k, down, row + 1, 1, below)
    for k in range(1, below + 1):
        found[k] *= inverse
        diagonal -= row[k] * found[k]
        row[k] = row[k * down] = found[k]
    row[0] = diagonal * inverse
