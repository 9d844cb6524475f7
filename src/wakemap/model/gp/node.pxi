# A node: a Gaussian process for each of speed and heading, on the cells in a window around it.
# Its features are 1, u, v, u u, u v, v v, where (u, v) is the offset from the node in spacings.
# Four nodes are fitted at once, one in each lane.

cdef enum:
    SPEED, HEADING
    AMPLITUDES = 3
    QUARTIC = 15  # The terms of a polynomial of degree four in u and v. The features come first.
    NODE_VALUES = 12 + 2 * (N + QUARTIC)

cdef double COARSEST_M = 4096
cdef double WINDOW = 1.5  # Its radius in spacings: more than sqrt(2), so that it spans a tile.
cdef double BREADTH_SPACING_M = 2048  # The finest nodes that measure a pattern's breadth.
cdef double EVEN_SHARE = 0.7  # The most of a pattern's traffic that is spread over whole windows.
cdef double AMPLITUDE_STEP = 2.4
cdef double FIRST_TURN = 0.04  # The amplitude of heading above the coarsest nodes.
cdef double LEAST_TURN = 0.003
# For speed, then heading. Speed's noise is mostly shared along a track, which leaves detail clearer
# than that noise suggests, but makes less of it the pattern's own.
cdef double[2] GREATEST_ODDS = [4, 15]
cdef double[2] EVIDENCE_NOISE = [0.27, 1.3]
cdef double[2] KEPT_AMPLITUDE = [0.6, 1]
cdef int[N] DEGREE = [0, 1, 1, 2, 2, 2]  # Of each feature.

cdef struct Pattern:  # What the nodes of one pattern share.
    double track_m  # The longest that a vessel's track can be by now.
    double least_amplitude  # Of speed's detail at any scale.

cdef struct Nodes:
    Lanes x, y
    Lanes news  # The square of what this node changed, over the noise of a mean.
    Lanes blur  # A variance for the footprints around.
    Lanes even_share  # Of a broad pattern's traffic, which is taken to be spread evenly...
    Lanes even_density  # ...and the density that this share comes to.
    Lanes known  # 0 with no data here or above, else near 1.
    Lanes beta[2][N]
    Lanes variance[2][QUARTIC]  # Of the fit, with what the coarser nodes' errors add.
    Lanes amplitude[2]  # Of the detail at this scale, as a share of the speed.
    Lanes spread[3]  # Of one vessel's velocity: along, along x across, across.

cdef struct Node:  # One lane of the above.
    double x, y, news, blur
    double rest[NODE_VALUES - 4]

cdef struct Sums:  # Weighted by the window, and by metres of track.
    Lanes gram[N][N]
    Lanes moment[2][N]
    Lanes square[3]
    Lanes scatter[3]
    Lanes speed


cdef inline void in_every_lane(const Node* node, Nodes* nodes) noexcept nogil:
    for k in range(NODE_VALUES):
        (<Lanes*>nodes)[k] = lanes((<const double*>node)[k])


cdef inline void features(Lanes u, Lanes v, Lanes* phi) noexcept nogil:
    """Sets QUARTIC terms."""
    cdef int first = 0, degree, k
    phi[0] = lanes(1)
    for degree in range(1, 5):
        for k in range(degree):
            phi[first + degree + k] = phi[first + k] * u
        phi[first + 2 * degree] = phi[first + degree - 1] * v
        first += degree


cdef inline Lanes variance_at(const Lanes* terms, const Lanes* phi) noexcept nogil:
    cdef Lanes last = terms[12] * phi[12] + terms[13] * phi[13] + terms[14] * phi[14]
    return dot(terms, phi) + dot(terms + N, phi + N) + last


cdef inline void observe(
    Sums* s, Lanes w, Lanes* phi, int first, Lanes a, Lanes b
) noexcept nogil:
    """The features before `first` are zero."""
    cdef Lanes weighted
    cdef int i, j
    for i in range(first, N):
        weighted = w * phi[i]
        s.moment[0][i] += weighted * a
        s.moment[1][i] += weighted * b
        for j in range(first, i + 1):
            s.gram[i][j] += weighted * phi[j]
    s.square[0] += w * a * a
    s.square[1] += w * a * b
    s.square[2] += w * b * b


cdef inline Lanes weight_in_window(const Cell* cell, Lanes u, Lanes v) noexcept nogil:
    cdef Lanes w = at_least(1 - (u * u + v * v) * (1 / (WINDOW * WINDOW)), 0)
    return w * w * <double>cell.metres


cdef inline void gather(
    Nodes* node, double spacing_m, const Cell** cells, int count, Sums* out
) noexcept nogil:
    """Adds up each cell in the window: its mean, and its two slopes unless it is tiny.

    `cells` has room for as many again.
    """
    cdef const Cell** inside = cells + count
    cdef int inside_count = 0
    cdef double scale = 1 / spacing_m, a, b
    cdef Lanes u, v, w, best = lanes(0), course = lanes(0), heading
    cdef Lanes[N] phi
    cdef Sums s
    cdef const Cell* cell
    memset(&s, 0, sizeof(Sums))
    # Headings are unwrapped about that of the heaviest cell.
    for i in range(count):
        cell = cells[i]
        u = (<double>cell.x - node.x) * scale
        v = (<double>cell.y - node.y) * scale
        w = weight_in_window(cell, u, v)
        course = if_less(best, w, <double>cell.value[HEADING], course)
        best = greater(best, w)
        inside[inside_count] = cell
        inside_count += sum_of(w) > 0
    for i in range(inside_count):
        cell = inside[i]
        u = (<double>cell.x - node.x) * scale
        v = (<double>cell.y - node.y) * scale
        w = weight_in_window(cell, u, v)
        phi[:] = [lanes(1), u, v, u * u, u * v, v * v]
        for k in range(2):
            a, b = cell.axis[k][0] * scale, cell.axis[k][1] * scale
            phi[3] += a * a
            phi[4] += a * b
            phi[5] += b * b
        heading = course + wrap(<double>cell.value[HEADING] - course)
        observe(&s, w, phi, 0, lanes(cell.value[SPEED]), heading)
        s.speed += w * <double>cell.speed
        for k in range(3):
            s.scatter[k] += w * <double>cell.scatter[k]
        for k in range(2 if cell.size_m * scale > 0.2 else 0):
            a, b = cell.axis[k][0] * scale, cell.axis[k][1] * scale
            phi[:] = [lanes(0), lanes(a), lanes(b), 2 * a * u, u * b + v * a, 2 * b * v]
            observe(&s, w, phi, 1, lanes(cell.slope[k][SPEED]), lanes(cell.slope[k][HEADING]))
    for i in range(N):
        for j in range(i):
            s.gram[j][i] = s.gram[i][j]
    out[0] = s


cdef inline void inherit(Nodes* node, double spacing_m, Node** above, Sums* s) noexcept nogil:
    """The prior: the mean of the coarser nodes around, each re-expanded about this one."""
    cdef Lanes mass = s.gram[0][0], divisor = if_less(0, mass, mass, 1)
    cdef Lanes course = s.moment[HEADING][0] / divisor, has_course = mass
    cdef Lanes total = lanes(0), count = lanes(0), share, u, v, turn
    cdef double scale = 1 / spacing_m
    cdef Lanes[4] near
    cdef Lanes[QUARTIC] phi
    cdef Nodes[4] parents
    cdef Nodes* parent
    cdef Lanes* b
    for i in range(4):
        in_every_lane(above[i], parents + i)
        u = (node.x - parents[i].x) * scale
        v = (node.y - parents[i].y) * scale
        near[i] = if_less(u * u + v * v, 3, 1, 0)
        count += near[i]
        total += near[i] * parents[i].known
    node.known = total / count
    for i in range(4):
        parent = parents + i
        share = near[i] * parent.known / if_less(0, total, total, 1)
        u = (node.x - parent.x) * (scale / 2)
        v = (node.y - parent.y) * (scale / 2)
        features(u + s.gram[0][1] / divisor / 2, v + s.gram[0][2] / divisor / 2, phi)
        turn = dot(parent.beta[HEADING], phi)
        course = if_less(0, has_course, course, turn)
        has_course += share
        turn -= course
        node.beta[HEADING][0] += share * (wrap(turn) - turn)
        for o in range(2):
            node.variance[o][0] += share * variance_at(parent.variance[o], phi)
        features(u, v, phi)
        for o in range(2):
            b = parent.beta[o]
            node.beta[o][0] += share * dot(b, phi)
            node.beta[o][1] += share * (b[1] + 2 * b[3] * u + b[4] * v) / 2
            node.beta[o][2] += share * (b[2] + b[4] * u + 2 * b[5] * v) / 2
            for k in range(3, N):
                node.beta[o][k] += share * b[k] / 4
            node.amplitude[o] += share * parent.amplitude[o]
        node.even_share += share * parent.even_share
        node.even_density += share * parent.even_density
        node.blur += share * parent.blur
        for k in range(3):
            node.spread[k] += share * parent.spread[k]
