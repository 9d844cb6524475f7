# Small dense algebra for the six features of four nodes.

cdef enum:
    N = 6


cdef inline Lanes dot(const Lanes* a, const Lanes* b) noexcept nogil:
    return a[0] * b[0] + a[1] * b[1] + a[2] * b[2] + (a[3] * b[3] + a[4] * b[4] + a[5] * b[5])


cdef inline Lanes form(const Lanes* a, Lanes[N][N] matrix, const Lanes* b) noexcept nogil:
    cdef Lanes total = lanes(0)
    for i in range(N):
        total += a[i] * dot(matrix[i], b)
    return total


cdef inline Lanes factor(Lanes[N][N] gram, Lanes ridge, Lanes[N][N] lower) noexcept nogil:
    """L D L^T of gram + ridge I, with 1 / D on the diagonal. Returns det(gram / ridge + I)."""
    cdef Lanes[N] row
    cdef Lanes pivot, determinant = lanes(1), per_ridge = 1 / ridge
    cdef int i, j, k
    for i in range(N):
        pivot = gram[i][i] + ridge
        for j in range(i):
            row[j] = gram[i][j]
            for k in range(j):
                row[j] -= row[k] * lower[j][k]
            lower[i][j] = row[j] * lower[j][j]
            pivot -= row[j] * lower[i][j]
        pivot = greater(pivot, ridge)
        lower[i][i] = 1 / pivot
        determinant *= pivot * per_ridge
    return determinant


cdef inline Lanes forward(Lanes[N][N] lower, const Lanes* b, Lanes* z) noexcept nogil:
    """Solves L z = b, and returns b^T (L D L^T)^-1 b."""
    cdef Lanes total = lanes(0)
    for i in range(N):
        z[i] = b[i]
        for k in range(i):
            z[i] -= lower[i][k] * z[k]
        total += z[i] * z[i] * lower[i][i]
    return total


cdef inline void solve(Lanes[N][N] lower, const Lanes* b, Lanes* x) noexcept nogil:
    forward(lower, b, x)
    for i in range(N - 1, -1, -1):
        x[i] *= lower[i][i]
        for k in range(i + 1, N):
            x[i] -= lower[k][i] * x[k]
