# The velocity of one pattern, or of the traffic in none, at four points.

# No number of vessels removes a sensor's bias, or detail finer than the cells.
cdef double UNRESOLVED = 0.015  # As a share of the spread.

cdef struct Answers:  # Matrices are xx, xy, yy.
    Lanes density
    Lanes mean[2]
    Lanes cov[3]
    Lanes mean_cov[3]


cdef inline void rotate(
    Lanes c, Lanes s, Lanes along, Lanes both, Lanes across, Lanes* out
) noexcept nogil:
    """A covariance along and across a course of this cosine and sine, as xx, xy, yy."""
    out[0] = c * c * along - 2 * c * s * both + s * s * across
    out[1] = c * s * (along - across) + (c * c - s * s) * both
    out[2] = s * s * along + 2 * c * s * both + c * c * across


cdef inline void blend(
    Trend* trend, Nodes* corners, double side_m, Lanes x, Lanes y, Lanes reached, Answers* answer
) noexcept nogil:
    """Interpolates between a tile's corners. Not a number where none of them knows anything."""
    cdef Lanes u = (x - corners.x) * (1 / side_m), v = (y - corners.y) * (1 / side_m)
    cdef Lanes zero = lanes(0), total = zero, density = zero, course = zero, w, speed, c, s
    cdef Lanes[QUARTIC] phi
    cdef Lanes[2] value, mean = [zero, zero], variance = [zero, zero], square = [zero, zero]
    cdef Lanes[2] east = [1 - u, u], north = [1 - v, v]
    cdef Lanes[3] spread = [zero, zero, zero]
    cdef Nodes* node
    for i in range(4):
        node = corners + i
        w = east[i & 1] * north[i >> 1] * node.known
        features(u - <double>(i & 1), v - <double>(i >> 1), phi)
        value[:] = [dot(node.beta[SPEED], phi), dot(node.beta[HEADING], phi)]
        course = if_less(0, total, course, value[HEADING])
        value[HEADING] = wrap(value[HEADING] - course)
        total += w
        density += w * ((1 - node.even_share) * answer.density + node.even_density * reached)
        for o in range(2):
            mean[o] += w * value[o]
            square[o] += w * value[o] * value[o]
            variance[o] += w * variance_at(node.variance[o], phi)
        for k in range(3):
            spread[k] += w * node.spread[k]
    w = 1 / total
    answer.density = density * w
    # Corners that disagree show detail which none of them has resolved.
    for o in range(2):
        mean[o] *= w
        variance[o] = (variance[o] + 3 * at_least(square[o] - total * mean[o] * mean[o], 0)) * w
    speed = at_least(mean[SPEED] + trend_at(trend, x, y, &variance[SPEED]), 0.1)
    direction(course + mean[HEADING], &c, &s)
    answer.mean[:] = [speed * c, speed * s]
    total = 0.9 * square_root(spread[0] * spread[2])
    spread[1] = -greater(-greater(spread[1], -total), -total)
    rotate(c, s, spread[0] * w, spread[1] * w, spread[2] * w, answer.cov)
    rotate(c, s, variance[SPEED], zero, variance[HEADING] * speed * speed, answer.mean_cov)
    for k in range(3):
        answer.mean_cov[k] += UNRESOLVED * answer.cov[k]
        answer.cov[k] += answer.mean_cov[k]


cdef inline void pool(
    Footprint* footprints, int count, Lanes x, Lanes y, Answers* answer
) noexcept nogil:
    """Traffic in no pattern has no field: its mean and spread are those of the cells around."""
    cdef Lanes zero = lanes(0), passes = zero, vx = zero, vy = zero, w
    cdef Nearness unused = Nearness(zero, zero)
    cdef Lanes[3] second = [zero, zero, zero], own
    cdef const Cell* cell
    cdef double speed
    for i in range(count):
        cell = footprints[i].cell
        speed = cell.speed
        w = density(footprints + i, x, y, &unused)
        passes += w * (cell.metres / (cell.size_m * footprints[i].peak))
        w /= answer.density
        vx += w * (speed * cell.east)
        vy += w * (speed * cell.north)
        rotate(
            lanes(cell.east), lanes(cell.north), lanes(cell.scatter[0] + speed * speed),
            lanes(cell.scatter[1]), lanes(cell.scatter[2]), own,
        )
        for k in range(3):
            second[k] += w * own[k]
    # A few strays say little about the next one.
    w = (0.1 + (vx * vx + vy * vy) / 4) / (1 + passes) + 1e-3
    own[:] = [second[0] - vx * vx + w, second[1] - vx * vy, second[2] - vy * vy + w]
    answer.mean[:] = [vx, vy]
    for k in range(3):
        answer.mean_cov[k] = 1.3 * own[k] / (1 + passes)
        answer.cov[k] = 1.3 * own[k] + answer.mean_cov[k]
