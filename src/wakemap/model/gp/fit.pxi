# Conditions four nodes on the sums of their windows.

cdef inline Lanes misfit(Sums* s, int p, Lanes* a, int q, Lanes* b) noexcept nogil:
    """The weighted sum of products of outputs p and q's residuals about polynomials a and b."""
    return s.square[p + q] - dot(a, s.moment[q]) - dot(b, s.moment[p]) + form(a, s.gram, b)


cdef inline Lanes likely_amplitude(
    Sums* s, Lanes* residual, Lanes noise, Lanes greatest, double odds_of_greatest
) noexcept nogil:
    """The posterior mean of three amplitudes, by their marginal likelihoods."""
    cdef Lanes[N] unused
    cdef Lanes[N][N] lower
    cdef Lanes[AMPLITUDES] score, odds, tried
    cdef Lanes best = lanes(0), total = lanes(0), mean = lanes(0)
    for k in range(AMPLITUDES):
        tried[k] = greatest
        odds[k] = 1 / square_root(factor(s.gram, noise / (greatest * greatest), lower))
        score[k] = 0.5 * forward(lower, residual, unused) / noise
        best = greater(best, score[k])
        greatest /= AMPLITUDE_STEP
    odds[0] *= odds_of_greatest
    for k in range(AMPLITUDES):
        odds[k] *= decay(score[k] - best)
        total += odds[k]
        mean += odds[k] * tried[k]
    return mean / total


cdef inline Lanes update(Nodes* node, Sums* s, int o, Lanes unit, double track_m) noexcept nogil:
    """Conditions one output on the window, and returns the degrees of freedom that this used.

    `unit` is the output's worth in m/s, and `track_m` how far one vessel's deviation persists.
    """
    cdef Lanes[N] residual, step, axis, cov
    cdef Lanes[N][N] lower
    cdef Lanes mass = s.gram[0][0], scale = (s.speed / mass + 1) / unit, trace = lanes(0)
    cdef Lanes left, noise, amplitude, ridge
    for i in range(N):
        residual[i] = s.moment[o][i] - dot(s.gram[i], node.beta[o])
    # The noise is what a nearly free fit leaves, with a quarter of a vessel's say for the prior.
    factor(s.gram, 1e-3 * mass + 0.02 * track_m, lower)
    left = misfit(s, o, node.beta[o], o, node.beta[o]) - forward(lower, residual, step)
    left = at_least(left, 0) * unit * unit + s.scatter[2 * o] + track_m / 4 * node.spread[2 * o]
    noise = track_m * left / ((mass + track_m / 4) * unit * unit)
    amplitude = likely_amplitude(
        s, residual, noise * EVIDENCE_NOISE[o], node.amplitude[o] * scale, GREATEST_ODDS[o]
    )
    node.amplitude[o] = amplitude / scale
    amplitude *= KEPT_AMPLITUDE[o]
    ridge = noise / (amplitude * amplitude)
    factor(s.gram, ridge, lower)
    solve(lower, residual, step)
    node.variance[o][0] *= 1 - 0.25 * mass / (ridge + mass)
    for i in range(N):
        node.beta[o][i] += step[i]
        for j in range(N):
            axis[j] = lanes(i == j)
        solve(lower, axis, cov)
        trace += cov[i]
        for j in range(N):
            node.variance[o][i + j + DEGREE[i] * DEGREE[j]] += noise * cov[j]
    node.news += form(step, s.gram, step) * unit * unit
    return <double>N - trace * ridge


cdef inline void measure_breadth(Nodes* node, Sums* s, double spacing_m) noexcept nogil:
    """The gaps between a broad pattern's tracks are mostly chance. Those beside a lane are not."""
    cdef Lanes mass = s.gram[0][0], u = s.gram[0][1] / mass, v = s.gram[0][2] / mass
    cdef Lanes uu = s.gram[0][3] / mass - u * u, vv = s.gram[0][5] / mass - v * v
    cdef Lanes uv = s.gram[0][4] / mass - u * v
    # The lesser variance of the positions, as a share of an evenly filled window's.
    cdef Lanes filled = (uu + vv) / 2 - square_root((uu - vv) * (uu - vv) / 4 + uv * uv)
    filled = 4 * at_least(filled, 0)
    filled *= filled * square_root(filled)
    node.blur = 5 * spacing_m * spacing_m * filled / (3 + mass / lanes(spacing_m))
    if spacing_m == COARSEST_M:
        node.even_share = at_most(filled, EVEN_SHARE)
        # A footprint's volume is pi / (3 TAIL) for each second, and a window's pi radius**2 / 3.
        radius_m = WINDOW * spacing_m
        node.even_density = node.even_share * mass * mass / (TAIL * radius_m * radius_m * s.speed)


cdef inline void learn(Nodes* node, double spacing_m, Sums* s, Pattern* pattern) noexcept nogil:
    cdef Lanes mass = s.gram[0][0], speed = s.speed / mass, trust, seen
    cdef Lanes course = s.moment[HEADING][0] / mass
    cdef Lanes[2] unit, freedom
    cdef double[2] track_m
    node.beta[HEADING][0] = if_less(0, node.known, node.beta[HEADING][0], course)
    node.amplitude[HEADING] = if_less(0, node.known, node.amplitude[HEADING], FIRST_TURN)
    node.spread[0] = if_less(0, node.known, node.spread[0], 0.01 * speed * speed + 0.04)
    node.spread[2] = if_less(0, node.known, node.spread[2], 0.0009 * speed * speed + 0.04)
    node.known += (1 - node.known) * mass / (mass + 100)
    if spacing_m >= BREADTH_SPACING_M:
        measure_breadth(node, s, spacing_m)
    node.amplitude[SPEED] = 1.2 * node.amplitude[SPEED] + pattern.least_amplitude
    node.amplitude[HEADING] = 1.2 * node.amplitude[HEADING] + LEAST_TURN
    unit[:] = [lanes(1), speed]
    track_m[SPEED] = min(3 * spacing_m, pattern.track_m)
    track_m[HEADING] = min(track_m[SPEED], 230)
    for o in range(2):
        freedom[o] = update(node, s, o, unit[o], track_m[o])
    node.news /= node.spread[0] * track_m[SPEED] + 1e-4 * mass
    trust = mass / (mass + track_m[SPEED] / 4)
    for p in range(2):
        for q in range(p, 2):
            seen = misfit(s, p, node.beta[p], q, node.beta[q]) * unit[p] * unit[q]
            node.spread[p + q] += trust * ((seen + s.scatter[p + q]) / mass - node.spread[p + q])
    # Residuals about a fit to few vessels understate the spread.
    for o in range(2):
        node.spread[2 * o] *= 1 + 0.4 * trust * at_most(freedom[o] * track_m[o] / mass, 1)
        node.spread[2 * o] = at_least(node.spread[2 * o], 1e-3)


cdef flat fit(
    Node** wanted, double spacing_m, Node** above, const Cell** cells, int count, Pattern* pattern
) noexcept nogil:
    """Fits four nodes, whose places are set, on the tile whose corners are `above`, if any."""
    cdef Nodes prior, posterior
    cdef Sums s
    cdef Lanes value
    memset(&prior, 0, sizeof(Nodes))
    prior.x = four(wanted[0].x, wanted[1].x, wanted[2].x, wanted[3].x)
    prior.y = four(wanted[0].y, wanted[1].y, wanted[2].y, wanted[3].y)
    gather(&prior, spacing_m, cells, count, &s)
    if above:
        inherit(&prior, spacing_m, above, &s)
    posterior = prior
    learn(&posterior, spacing_m, &s, pattern)
    for k in range(NODE_VALUES):
        value = if_less(s.gram[0][0], 1e-6, (<Lanes*>&prior)[k], (<Lanes*>&posterior)[k])
        for i in range(LANES):
            (<double*>wanted[i])[k] = lane(value, i)
