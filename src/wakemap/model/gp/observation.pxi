# A published cell as the posterior uses it: speed and heading with their slopes, and a footprint.

cdef double LEAST_PASSES = 0.003
cdef double UNSENT_S_PER_M = 0.01  # A young cell holds more than its last publication says.
cdef double LEAST_SLOPE_VARIANCE = 2.5e-5 * 2.5e-5
cdef double TAIL = 0.3  # Of the footprint, a Student's t.
cdef double FAMILIAR = 10  # The footprint's quadratic form at the edge of known water.

cdef struct Cell:
    float x, y, size_m, reach_m
    float extent[3]  # The covariance of its footprint: xx, xy, yy.
    float seconds, metres  # Of vessels' time, and of their tracks.
    float axis[2][2]  # One standard deviation of position: along the flow, and what is left.
    float value[2]  # Speed and heading at the centroid.
    float slope[2][2]  # Their change along each axis.
    float scatter[3]  # What the slopes leave, in (m/s)**2: along, along x across, across.
    float speed, east, north  # Its velocity, which stays when `value` becomes a residual.
    float run_slope, run_weight  # The change of speed a metre within tracks; both 0 if unknown.

cdef struct Footprint:
    const Cell* cell
    double x, y, xx, xy, yy, peak, per_reach2, familiar2

cdef struct Nearness:  # Of some cells to four points.
    Lanes reached  # Each cell adds 1 at its centroid, fading to 0 at its reach.
    Lanes familiar  # The cells that make the point known water.


cdef void describe(
    Cell* cell, double size_m, double seconds, const double* mean, const double* root,
    const double* runs,
) noexcept:
    """`root` is the 4 x 4 Cholesky factor of the covariance of x, y, vx, vy."""
    cdef double speed = sqrt(mean[2] * mean[2] + mean[3] * mean[3])
    cdef double east = mean[2] / speed if speed else 1, north = mean[3] / speed if speed else 0
    cdef double passes = seconds * speed / size_m, turn = 0, p, q, norm
    cdef double[4] along, across
    for k in range(4):
        along[k] = east * root[8 + k] + north * root[12 + k]
        across[k] = east * root[12 + k] - north * root[8 + k]
    # Rotate the factor's first two columns until the first points along the flow.
    p, q = root[5] * east, root[0] * north - root[4] * east
    norm = sqrt(p * p + q * q)
    p, q = (p / norm, q / norm) if norm > 1e-9 else (1.0, 0.0)
    for k in range(2):
        cell.axis[k][0], cell.axis[k][1] = p * root[0], p * root[4] + q * root[5]
        cell.slope[k][0] = p * along[0] + q * along[1]
        cell.slope[k][1] = (p * across[0] + q * across[1]) / max(speed, 0.1)
        turn += cell.slope[k][1] * cell.slope[k][1]
        p, q = -q, p
    cell.x, cell.y, cell.size_m, cell.east, cell.north = mean[0], mean[1], size_m, east, north
    cell.seconds, cell.metres = seconds + UNSENT_S_PER_M * size_m, (passes + LEAST_PASSES) * size_m
    # A turning flow's mean velocity is shorter than its speed.
    cell.speed = max(speed, 0.1) * (1 + min(turn, 0.25) / 2)
    cell.value[0], cell.value[1] = cell.speed, angle_of(east, north)
    cell.scatter[0] = along[2] * along[2] + along[3] * along[3]
    cell.scatter[1] = along[2] * across[2] + along[3] * across[3]
    cell.scatter[2] = across[2] * across[2] + across[3] * across[3]
    cell.run_weight = runs[0] / (1 + runs[0] * LEAST_SLOPE_VARIANCE)
    cell.run_slope = runs[1] / runs[0] if runs[0] else 0
    set_extent(cell, root, passes, turn)


cdef void set_extent(Cell* cell, const double* root, double passes, double turn) noexcept:
    """Future tracks lie around the past ones: widely if those are few, and onward if straight."""
    cdef double sideways_m = 0.45 * cell.size_m / ((1 + passes) * (1 + passes))
    cdef double blur = sideways_m * sideways_m + 20 * 20
    cdef double onward = 0.75 * cell.size_m * cell.size_m / (1 + 240 * turn)
    cell.extent[0] = 1.6 * root[0] * root[0] + onward * cell.east * cell.east + blur
    cell.extent[1] = 1.6 * root[0] * root[4] + onward * cell.east * cell.north
    cdef double yy = root[4] * root[4] + root[5] * root[5]
    cell.extent[2] = 1.6 * yy + onward * cell.north * cell.north + blur
    cell.reach_m = 900 + cell.size_m * (1 + 1 / (1 + passes))


cdef inline Footprint footprint(const Cell* cell, double blur) noexcept nogil:
    """`blur` is a further variance, for a broad pattern."""
    cdef double xx = cell.extent[0] + blur, xy = cell.extent[1], yy = cell.extent[2] + blur
    cdef double inverse = 1 / (xx * yy - xy * xy), familiar_m = 300 + 1.25 * cell.size_m
    return Footprint(
        cell, cell.x, cell.y, TAIL * inverse * yy, -2 * TAIL * inverse * xy, TAIL * inverse * xx,
        cell.seconds * sqrt(inverse), 1 / (<double>cell.reach_m * cell.reach_m),
        familiar_m * familiar_m,
    )


cdef inline Lanes density(const Footprint* f, Lanes x, Lanes y, Nearness* near) noexcept nogil:
    """Vessel seconds a square metre, up to a constant. Adds to `near`."""
    cdef Lanes dx = x - f.x, dy = y - f.y, distance2 = dx * dx + dy * dy
    cdef Lanes q = 1 + f.xx * dx * dx + f.xy * dx * dy + f.yy * dy * dy
    cdef Lanes fade = at_least(1 - distance2 * f.per_reach2, 0)
    near.reached += fade
    near.familiar += if_less(distance2, f.familiar2, if_less(q, FAMILIAR, 1, 0), 0)
    q *= q
    return f.peak * fade / (q * q)
