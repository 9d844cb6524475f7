# The descent through a quadtree of tiles, only into those that hold both points and cells.
# From COARSEST_M down, a tile's corners are nodes, fitted with the coarser tile's as their prior.

cdef enum:
    LEVELS = 7
    FRESH = -1  # As a point's last answer: it is still in `Walk.fresh`.
    CACHE_SIDE = 16
    CACHED = LEVELS * CACHE_SIDE * CACHE_SIDE

cdef double NEWS = 1.5  # A tile near the size of its cells is split only if it changed this much.
# Lifts a covariance's diagonal by more than single precision can take from its definiteness.
cdef double[VALUES] MARGIN = [1, 1, 1, 1 + 2e-7, 1, 1 + 2e-7, 1 + 2e-7, 1, 1 + 2e-7]

cdef struct Walk:
    const double* x
    const double* y
    Point* points
    Kept* fresh  # By point: this pattern's answers.
    int label  # NO_PATTERN has no trend and no nodes.
    Pattern pattern
    Footprint* footprints
    char cached[CACHED]
    Trend trend
    Node cache[CACHED]

cdef struct Tile:
    double x0, y0, side_m
    int level  # 0 at COARSEST_M, and negative above.
    int* points
    int point_count
    Node* corners[4]


cdef inline int partition(int* points, int count, const double* at, double limit) noexcept nogil:
    """Moves the points below a limit to the front, and returns how many they are."""
    cdef int below = 0, point
    for i in range(count):
        point = points[i]
        points[i], points[below] = points[below], point
        below += at[point] < limit
    return below


cdef inline Lanes gap2(const Cell* cell, Lanes x0, Lanes y0, double side_m) noexcept nogil:
    """The square of the distance from a cell's centroid to four tiles."""
    cdef Lanes dx = at_least(greater(x0 - <double>cell.x, <double>cell.x - side_m - x0), 0)
    cdef Lanes dy = at_least(greater(y0 - <double>cell.y, <double>cell.y - side_m - y0), 0)
    return dx * dx + dy * dy


cdef flat survey(
    Tile* tiles, const Cell** cells, int* count, double* smallest_m, double* reaching
) noexcept nogil:
    """Stacks on top of `cells`, and counts, those that reach one of four tiles with points, or
    lie in a corner's window. For each tile: its smallest cell's size, and the cells that reach."""
    cdef double side_m = tiles.side_m, window_m = WINDOW * min(side_m, COARSEST_M), reach_m
    cdef double[4] west, south
    for i in range(4):
        west[i], south[i] = tiles[i].x0 if tiles[i].point_count else INFINITY, tiles[i].y0
    cdef Lanes x0 = lanes_at(west)[0], y0 = lanes_at(south)[0]
    cdef Lanes gap, size_m, smallest = lanes(INFINITY), reach = lanes(0)
    cdef int outer = count[0], kept = outer
    for i in range(outer):
        gap = gap2(cells[i], x0, y0, side_m)
        reach_m = cells[i].reach_m
        size_m = lanes(cells[i].size_m)
        reach += if_less(gap, reach_m * reach_m, 1, 0)
        size_m = if_less(4 * gap, size_m * size_m, size_m, INFINITY)
        smallest = if_less(size_m, smallest, size_m, smallest)
        reach_m = max(reach_m, window_m)
        cells[kept] = cells[i]
        kept += sum_of(if_less(gap, reach_m * reach_m, 1, 0)) > 0
    count[0] = kept - outer
    lanes_at(smallest_m)[0] = smallest
    lanes_at(reaching)[0] = reach


cdef void fit_corners(
    Walk* walk, Tile* tiles, Node** above, const Cell** cells, int count
) noexcept nogil:
    """For those of four tiles that have points. Neighbours share corners, so the latest nodes of
    each level are remembered."""
    cdef Node* wanted[9 + LANES]
    cdef int missing = 0, slot, first
    cdef size_t column, row
    cdef double side_m = tiles.side_m, x, y
    cdef Node* node
    for i in range(4):
        for j in range(4 if tiles[i].point_count else 0):
            x, y = tiles[i].x0 + (j & 1) * side_m, tiles[i].y0 + (j >> 1) * side_m
            column, row = <long>(x / side_m), <long>(y / side_m)
            slot = (tiles.level * CACHE_SIDE + row % CACHE_SIDE) * CACHE_SIDE + column % CACHE_SIDE
            tiles[i].corners[j] = node = walk.cache + slot
            if not (walk.cached[slot] and node.x == x and node.y == y):
                walk.cached[slot], node.x, node.y, wanted[missing] = True, x, y, node
                missing += 1
    for run in range(runs_of(LANES, missing)):
        first = run * LANES
        for i in range(missing, first + LANES):
            wanted[i] = wanted[missing - 1]
        fit(wanted + first, side_m, above, cells, count, &walk.pattern)


cdef inline void keep(
    Walk* walk, Answers* answers, Lanes familiar, const int* points, int count
) noexcept nogil:
    cdef Lanes* values = <Lanes*>answers
    cdef Lanes size = lanes(0), square
    cdef Point* point
    cdef Kept* kept
    for k in range(VALUES):
        values[k] *= MARGIN[k]
    for k in range(MEAN, VALUES):
        square = values[k] * values[k]
        size += square * square if k < COV else square
    for i in range(count):
        # A peer's cells may be anything that the format allows.
        if 1e-37 < lane(answers.density, i) < 1e37 and lane(size, i) < 1e18:
            point, kept = walk.points + points[i], walk.fresh + points[i]
            for k in range(VALUES):
                kept.values[k] = lane(values[k], i)
            kept.pattern, kept.earlier, point.last = walk.label, point.last, FRESH
            point.familiar |= lane(familiar, i) > 0
            point.count += 1


cdef flat answer_all(Walk* walk, Tile* tile, const Cell** cells, int count) noexcept nogil:
    cdef double blur = 0, gap, reach_m
    cdef int reaching = 0, first, left
    cdef int[LANES] at
    cdef Lanes x, y, total
    cdef Nearness near
    cdef Nodes[4] corners
    cdef Answers answers
    for i in range(4 if walk.label != NO_PATTERN else 0):
        in_every_lane(tile.corners[i], corners + i)
        blur += tile.corners[i].blur / 4
    for i in range(count):
        gap = lane(gap2(cells[i], lanes(tile.x0), lanes(tile.y0), tile.side_m), 0)
        walk.footprints[reaching].cell, reach_m = cells[i], cells[i].reach_m
        reaching += gap < reach_m * reach_m
    for i in range(reaching):
        walk.footprints[i] = footprint(walk.footprints[i].cell, blur)
    for run in range(runs_of(LANES, tile.point_count)):
        first = run * LANES
        left = min(tile.point_count - first, LANES)
        for i in range(LANES):
            at[i] = tile.points[first + min(i, left - 1)]
        x = picked(walk.x, at, 1)
        y = picked(walk.y, at, 1)
        total = lanes(0)
        near = Nearness(total, total)
        for i in range(reaching):
            total += density(walk.footprints + i, x, y, &near)
        answers.density = total
        if walk.label == NO_PATTERN:
            pool(walk.footprints, reaching, x, y, &answers)
        else:
            blend(&walk.trend, corners, tile.side_m, x, y, at_most(near.reached, 1), &answers)
        keep(walk, &answers, near.familiar, at, left)


cdef void descend(Walk* walk, Tile* whole, const Cell** outer, int outer_count) noexcept nogil:
    """Answers the points in the four quarters of a tile."""
    cdef double side_m = whole.side_m / 2, middle_x = whole.x0 + side_m, news
    cdef const Cell** cells = outer + outer_count
    cdef int count = outer_count, level = whole.level + 1, all = whole.point_count
    cdef bint has_nodes = level >= 0 and walk.label != NO_PATTERN, fine_enough
    cdef double[4] smallest_m, reaching
    cdef int[5] cuts
    cdef Tile[4] tiles
    cuts[0], cuts[4] = 0, all
    cuts[2] = partition(whole.points, all, walk.y, whole.y0 + side_m)
    cuts[1] = partition(whole.points, cuts[2], walk.x, middle_x)
    cuts[3] = cuts[2] + partition(whole.points + cuts[2], all - cuts[2], walk.x, middle_x)
    for i in range(4):
        tiles[i].x0, tiles[i].y0 = whole.x0 + (i & 1) * side_m, whole.y0 + (i >> 1) * side_m
        tiles[i].side_m, tiles[i].level = side_m, level
        tiles[i].points, tiles[i].point_count = whole.points + cuts[i], cuts[i + 1] - cuts[i]
    survey(tiles, outer, &count, smallest_m, reaching)
    for i in range(4):
        tiles[i].point_count *= reaching[i] > 0
    if has_nodes:
        fit_corners(walk, tiles, <Node**>whole.corners if level else NULL, cells, count)
    for i in range(4):
        if not tiles[i].point_count:
            continue
        news = 0
        for j in range(4 if has_nodes else 0):
            news = max(news, tiles[i].corners[j].news)
        fine_enough = level >= 0 and side_m <= smallest_m[i] * (0.5 if news > NEWS else 2)
        if fine_enough or level + 1 == LEVELS:
            answer_all(walk, tiles + i, cells, count)
        else:
            descend(walk, tiles + i, cells, count)
