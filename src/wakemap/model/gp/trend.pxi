# The trend of one pattern's speed: a Gaussian process on splines over the pattern's whole extent.
# It reads each cell's mean speed, which is noisy, and its slope within tracks, which is precise.

cdef enum:
    ROUNDS = 2  # Of MacKay's updates to the three variances.
    PADDED_SIZE = MAX_SIZE + MAX_STRIDE

cdef double FINEST_KNOTS_M = 2560
cdef double SHARED_M = 1800  # The length of track over which a vessel's own speed counts once.
cdef double ROUGHENING = 2.5  # Vessels share their errors between cells, so evidence runs smooth.

cdef struct Trend:
    Grid grid
    double level
    double spread  # The variance of one vessel's speed.
    double doubt  # The variance of the slopes, over what measurement noise explains.
    double roughness  # The prior's variance.
    double weights[PADDED_SIZE]
    double cov[MAX_SIZE][OVERLAPS]  # Doubled off the diagonal.
    # Room to work in.
    double probe[PADDED_SIZE]
    double probe_image[PADDED_SIZE]  # Under the prior's precision.
    Lanes sides[MAX_SIZE]
    Equation equations[MAX_SIZE]
    double band[(MAX_SIZE + 1) * MAX_STRIDE]

cdef struct Totals:  # Of the cells' means and of their slopes.
    Lanes square, mass
    double scatter
    int sloped


cdef Grid lay_out(Box box) noexcept nogil:
    """Covers the cells with knots, which move only when the pattern outgrows them."""
    cdef Grid grid
    grid.spacing_m = FINEST_KNOTS_M
    while max(<double>box.x1 - box.x0, <double>box.y1 - box.y0) > (MAX_KNOTS - 5) * grid.spacing_m:
        grid.spacing_m *= 1.25
    grid.x0 = floor(box.x0 / grid.spacing_m) * grid.spacing_m
    grid.y0 = floor(box.y0 / grid.spacing_m) * grid.spacing_m
    # With fewer than five columns, the runs of overlapping splines would meet.
    grid.columns = max(<int>((box.x1 - grid.x0) / grid.spacing_m) + 3, 5)
    grid.rows = <int>((box.y1 - grid.y0) / grid.spacing_m) + 3
    grid.size = grid.columns * grid.rows
    for k in range(OVERLAPS):
        grid.overlap[k] = k + (k + 2) // 5 * (grid.columns - 5)
    return grid


cdef inline void add_cells(
    Trend* trend, const Piece** pieces, int count, double track_m, Totals* totals
) noexcept nogil:
    cdef Grid grid = trend.grid
    cdef double per_m = 1 / min(SHARED_M, track_m), level = trend.level, passes, scatter = 0
    cdef Lanes w, value, square = lanes(0), mass = lanes(0)
    cdef Lanes[9] terms
    cdef const Cell* cell
    cdef const Piece* ahead
    cdef int first, sloped = 0
    for i in range(count):
        # Each piece lies in another body, where the processor would not look ahead by itself.
        prefetch(pieces[min(i + 6, count - 1)])
        ahead = pieces[min(i + 3, count - 1)]
        for line in range(runs_of(64, min(ahead.count, 12) * sizeof(Cell)) + 1):
            prefetch(<const char*>cells_of(ahead) + 64 * line)
        for j in range(pieces[i].count):
            cell = cells_of(pieces[i]) + j
            first = basis_at(
                &grid, cell.x, cell.y, four(1, 0, 0, 0), four(0, cell.east, 0, 0),
                four(0, cell.north, 0, 0), terms,
            )
            passes = cell.metres * per_m
            w = four(passes, cell.run_weight, 0, 0)
            value = four(cell.speed - level, cell.run_slope, 0, 0)
            absorb(trend.equations + first, grid.columns, terms, w, value)
            square += w * value * value
            mass += w
            scatter += passes * (cell.scatter[0] + cell.slope[1][SPEED] * cell.slope[1][SPEED])
            sloped += cell.run_weight > 0
    totals[0] = Totals(square, mass, scatter, sloped)


cdef inline void set_probe(Trend* trend) noexcept nogil:
    """One fixed vector of signs, for Hutchinson's estimate of a trace."""
    cdef unsigned int i
    cdef double entry
    cdef int other
    for i in range(<unsigned int>(trend.grid.size + MAX_STRIDE)):
        trend.probe[i] = 1 if <unsigned int>((i * 0x9E3779B1u + 0x85EBCA6Bu) * i) >> 31 else -1
        trend.probe_image[i] = 0
    for k in range(OVERLAPS):
        for i in range(<unsigned int>trend.grid.size):
            entry, other = lane(trend.equations[i].gram[k], PRIOR), i + trend.grid.overlap[k]
            trend.probe_image[i] += entry * trend.probe[other]
            if k:
                trend.probe_image[other] += entry * trend.probe[i]


cdef inline double condition(Trend* trend, Band band) noexcept nogil:
    """Sets the weights for the present variances, and leaves their precision's factor in `band`.

    Returns the fit's degrees of freedom: its size, less the trace of posterior over prior variance.
    """
    cdef Lanes scales = 1 / four(trend.spread, trend.doubt, trend.roughness, 1), scaled
    cdef double unused = 0
    cdef double* row
    memset(band.entries, 0, (band.size + 1) * band.stride * sizeof(double))
    for i in range(band.size):
        row = band.entries + i * band.stride
        for k in range(OVERLAPS):
            scaled = scales * trend.equations[i].gram[k]
            row[trend.grid.overlap[k]] = lane(scaled, 0) + lane(scaled, 1) + lane(scaled, 2)
        scaled = scales * trend.equations[i].moment
        trend.sides[i] = four(
            lane(scaled, MEANS) + lane(scaled, SLOPES), trend.probe[i], trend.probe_image[i], 0
        )
    band_factor(band, trend.sides)
    band_solve(band, trend.sides, trend.weights)
    for i in range(band.size):
        unused += lane(trend.sides[i], 1) * lane(trend.sides[i], 2)
    return min(max(band.size - unused / trend.roughness, 0), band.size)


cdef flat fit_trend(
    Trend* trend, const Piece** pieces, int count, double track_m, double south_m
) noexcept nogil:
    """Fits the trend and its variances, once its grid and level are set.

    The covariance is worked out only as far south as it will be asked for.
    """
    cdef Grid* grid = &trend.grid
    cdef int width = 2 * grid.columns + 3
    cdef Band band = Band(&trend.band[0], grid.size, width, runs_of(LANES, width) * LANES + BLOCK)
    cdef Totals totals
    cdef Lanes left
    cdef Lanes[9] terms
    cdef double freedom
    memset(trend.equations, 0, grid.size * sizeof(Equation))
    set_prior(grid, trend.equations)
    set_probe(trend)
    add_cells(trend, pieces, count, track_m, &totals)
    trend.spread, trend.doubt = 0.0064 * trend.level * trend.level + 0.04, 1
    trend.roughness = 0.0009 * (trend.level + 1) * (trend.level + 1)
    for done in range(ROUNDS + 1):
        freedom = condition(trend, band)
        if done == ROUNDS:
            break
        left = at_least(totals.square - explained(grid, trend.equations, trend.weights), 0)
        trend.roughness = (ROUGHENING * lane(left, PRIOR) + trend.roughness) / (freedom + 1)
        trend.spread += totals.scatter + lane(left, MEANS)
        trend.spread /= lane(totals.mass, MEANS) + 1
        freedom = max(totals.sloped - freedom, totals.sloped / 4.0)
        trend.doubt = (lane(left, SLOPES) + 4 * trend.doubt) / (freedom + 4)
    first = basis_at(grid, grid.x0, south_m, lanes(0), lanes(0), lanes(0), terms)
    for i in range(grid.size - 1, first - 1, -1):
        band_invert_row(band, i)
        for k in range(OVERLAPS):
            trend.cov[i][k] = band.entries[i * band.stride + grid.overlap[k]] * (2 if k else 1)


cdef flat subtract_trend(const Trend* trend, Cell* cells, int count) noexcept nogil:
    """Leaves in the cells only the speed that the trend misses."""
    cdef Lanes[9] terms
    cdef Lanes total
    cdef Cell* cell
    for i in range(count):
        cell = cells + i
        first = basis_at(
            &trend.grid, cell.x, cell.y, four(0, 0, 1, 0),
            four(cell.axis[0][0], cell.axis[1][0], 0, 0),
            four(cell.axis[0][1], cell.axis[1][1], 0, 0), terms,
        )
        total = lanes(0)
        for p in range(9):
            total += terms[p] * trend.weights[first + place(p, trend.grid.columns)]
        for k in range(2):
            cell.slope[k][SPEED] -= lane(total, k)
        cell.value[SPEED] -= trend.level + lane(total, 2)


cdef inline Lanes trend_at(const Trend* trend, Lanes x, Lanes y, Lanes* variance) noexcept nogil:
    """The mean speed at four points. Adds its variance to `variance`."""
    cdef const Grid* grid = &trend.grid
    cdef double[LANES][3] a, b
    cdef double[3] unused
    cdef double scale = 1 / grid.spacing_m
    cdef int[LANES] first
    cdef Lanes[9] terms
    cdef Lanes mean = lanes(trend.level), image
    cdef int p, q, k, at
    for k in range(LANES):
        first[k] = splines((lane(x, k) - grid.x0) * scale, grid.columns, a[k], unused)
        first[k] += splines((lane(y, k) - grid.y0) * scale, grid.rows, b[k], unused) * grid.columns
    for p in range(9):
        terms[p] = four(a[0][p % 3], a[1][p % 3], a[2][p % 3], a[3][p % 3])
        terms[p] *= four(b[0][p // 3], b[1][p // 3], b[2][p // 3], b[3][p // 3])
    for p in range(9):
        at = place(p, grid.columns)
        mean += terms[p] * picked(trend.weights + at, first, 1)
        image = lanes(0)
        for q in range(p, 9):
            image += terms[q] * picked(trend.cov[at] + place(q, 5) - place(p, 5), first, OVERLAPS)
        variance[0] += terms[p] * image
    return mean
