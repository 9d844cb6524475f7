# From each pattern's traffic at a point to the ranked candidates that a user sees.

cdef enum:
    NO_PATTERN = -1
    # The values of an answer, as in `Answers`.
    WEIGHT = 0
    MEAN = 1
    COV = 3
    MEAN_COV = 6
    VALUES = 9

cdef double LEAST_SHARE = 1e-4  # A pattern with less of a point's traffic is not offered there.
cdef double LEAST_NOVELTY = 1e-3

cdef struct Kept:  # In single precision, since a query of 10,000 points may keep 120,000.
    float values[VALUES]
    int pattern
    int earlier  # The point's previous answer.

cdef struct Point:
    int count, last  # Of its answers.
    bint familiar

cdef struct Candidate:
    double values[VALUES]
    int pattern


cdef inline void outer(const double* mean, double* out) noexcept nogil:
    out[0], out[1], out[2] = mean[0] * mean[0], mean[0] * mean[1], mean[1] * mean[1]


cdef int add_novelty(Candidate* found, int count, double novelty) noexcept nogil:
    """Mixes into the null candidate, which comes last, a broad Gaussian of the usual speeds."""
    cdef double[3] usual = [0, 0, 0], square
    cdef double* values
    for i in range(count):
        values = found[i].values
        outer(values + MEAN, square)
        for k in range(3):
            usual[k] += values[WEIGHT] * (values[COV + k] + square[k])
        values[WEIGHT] *= 1 - novelty
    cdef double wider = 0.15 * (usual[0] + usual[2]) + 0.1
    usual[0] += wider
    usual[2] += wider
    if found[count - 1].pattern != NO_PATTERN:
        memset(found + count, 0, sizeof(Candidate))
        found[count].pattern = NO_PATTERN
        count += 1
    values = found[count - 1].values
    values[WEIGHT] += novelty
    cdef double unseen = novelty / values[WEIGHT]
    outer(values + MEAN, square)
    for k in range(MEAN, VALUES):
        values[k] *= 1 - unseen
    for k in range(3):
        values[COV + k] += unseen * (usual[k] + (1 - unseen) * square[k])
        values[MEAN_COV + k] += unseen * usual[k]
    return count


cdef int rank(
    Point point, const Kept* kept, double novelty, Candidate* found, Candidate** offered
) noexcept nogil:
    """Lists a point's candidates, heaviest first. `found` and `offered` have room for one more
    than its answers. `novelty` is a share for vessels unlike any seen at their place."""
    cdef int count = point.count, at = point.last, listed = 0, place
    cdef double total = 0, share
    if not (count and point.familiar):
        return 0
    for i in range(count):
        for k in range(VALUES):
            found[i].values[k] = kept[at].values[k]
        found[i].pattern, at = kept[at].pattern, kept[at].earlier
        total += found[i].values[WEIGHT]
    for i in range(count):
        found[i].values[WEIGHT] /= total
    if novelty >= LEAST_NOVELTY:
        count = add_novelty(found, count, novelty)
    total = 0
    for i in range(count):
        share, place = found[i].values[WEIGHT], listed
        if share >= LEAST_SHARE:
            while place and offered[place - 1].values[WEIGHT] <= share:
                offered[place] = offered[place - 1]
                place -= 1
            offered[place] = found + i
            listed += 1
            total += share
    for i in range(listed):
        offered[i].values[WEIGHT] /= total
    return listed
