# The cells: first changes and removals, then additions.

cdef int edited[CELLS]


cdef inline int64_t last_value(Cell* cell) noexcept:
    """Above that value's lowest bit goes the number of high bits that the remainders use."""
    cdef int used = cell.remainder[0] | cell.remainder[1] | cell.remainder[2]
    cdef int64_t value = cell.value[VALUES - 1]
    return (value & 1) + 2 * (16 - bit_length(used & -used) if used else 0) + 32 * (value >> 1)


cdef void walk_remainders(Coder* c, Rules* rules, int model, Cell* cell, Cell* goal) noexcept:
    cdef int64_t most = 31 + 32 * (rules.value[1][VALUES - 1] >> 1)
    cdef int64_t value = within(c, near(c, model, last_value(cell), last_value(goal)), 0, most)
    cdef int bits = value >> 1 & 15, shift = 15 - bits
    cell.value[VALUES - 1] = (value & 1) + 2 * (value >> 5)
    for k in range(REMAINDERS):
        value = cell.remainder[k] >> shift
        value = near(c, M_COUNT + bits // 2, value, goal.remainder[k] >> shift) if bits else 0
        cell.remainder[k] = within(c, value, -0x4000 >> shift, 0x4000 >> shift) * (1 << shift)


cdef int grain_of(Rules* rules, Cell* cell) noexcept:
    """The coarsest that its values allow."""
    cdef int grain = GRAINS - 1, k = 0
    while grain and k < VALUES:
        k += 1
        if cell.value[k - 1] & (1 << rules.shift[grain][k - 1]) - 1:
            grain, k = grain - 1, 0
    return grain


cdef int walk_values(Coder* c, Rules* rules, int kind, int last, Cell* cell, Cell* goal) noexcept:
    """Moves a cell from its guess to the goal, whose grain is likely its own or the `last` one."""
    cdef int grain = grain_of(rules, goal) if c.writing else 0, k = 0, shift
    cdef int64_t value
    if kind == CHANGED and header.format >= REVIEWED:
        last = grain_of(rules, cell)
    while k < GRAINS - 1 and bit(c, M_GRAIN + 3 * last + kind, k, grain > k):
        k += 1
    grain = k
    for k in range(VALUES - 1):
        shift = rules.shift[grain][k]
        value = cell.value[k] + (1 << shift >> 1) >> shift
        value = near(c, M_VALUE + (3 * grain + kind) * VALUES + k, value, goal.value[k] >> shift)
        value = within(c, value, -0x8000, 0x7FFF) * (1 << shift)
        cell.value[k] = within(c, value, rules.value[0][k], rules.value[1][k])
    walk_remainders(c, rules, M_VALUE + (3 * grain + kind + 1) * VALUES - 1, cell, goal)
    return grain


cdef void walk_edits(Coder* c, Rules* rules, Body* goal) noexcept:
    cdef int i, count = 0, at = -1, size = header.cells, grain = GRAINS - 1
    for i in range(size if c.writing else 0):
        aim = twin(goal.cells, goal.header.cells, cells + i)
        if aim == NULL or memcmp(aim, cells + i, sizeof(Cell)):
            edited[count] = i
            count += 1
    count = within(c, natural(c, M_EDITS, count) if size else 0, 0, size)
    for i in range(count):
        model = M_GAP + bit_length(max(size - at - 1, 0) // (count - i + 1))
        at = within(c, at + 1 + natural(c, model, edited[i] - at - 1), 0, size - 1)
        aim = twin(goal.cells, goal.header.cells, cells + at)
        if bit(c, M_FLAG, F_DROPPED, aim == NULL):
            cells[at].value[0] = -1
        else:
            grain = walk_values(c, rules, CHANGED, grain, cells + at, aim if aim else &NO_CELL)


cdef Cell* neighbour(int at, Cell* cell) noexcept:
    """The nearest cell of the same component, among those filed close by."""
    cdef Cell* best = NULL
    cdef int64_t dx, dy, least = 0
    for i in range(max(at - 24, 0), min(at + 24, <int>header.cells)):
        if cells[i].component == cell.component:
            dx = (2 * cells[i].column + 1 << cells[i].level) - (2 * cell.column + 1 << cell.level)
            dy = (2 * cells[i].row + 1 << cells[i].level) - (2 * cell.row + 1 << cell.level)
            if best == NULL or dx * dx + dy * dy < least:
                best, least = cells + i, dx * dx + dy * dy
    return best


cdef void walk_additions(Coder* c, Rules* rules, Body* goal) noexcept:
    cdef int i, at, count = 0, owner = 0, level = rules.level, most, grain = GRAINS - 1
    cdef int64_t* box = header.extra + BOX
    cdef Cell cell
    cdef Cell* aim = &NO_CELL
    cdef Component* part = components
    for i in range(<int>goal.header.cells):
        if twin(cells, header.cells, goal.cells + i) == NULL:
            edited[count] = i
            count += 1
    count = within(c, natural(c, M_ADDED, count), 0, CELLS if header.components else 0)
    for i in range(count):
        if c.writing:
            aim = goal.cells + edited[i]
            part = find(components, header.components, aim.component)
        model = M_GAP + bit_length((header.components - owner) // (count - i + 1))
        owner += within(c, natural(c, model, part - components - owner), 0, COMPONENTS)
        owner = within(c, owner, 0, header.components - 1)
        level = within(c, near(c, M_LEVEL, level, aim.level), 0, DEPTH)
        cell, most = NO_CELL, (1 << DEPTH - level) - 1
        cell.component, cell.level = components[owner].id, level
        cell.column = within(c, near(c, M_COLUMN, box[0] + box[2] >> level + 1, aim.column), 0, most)
        cell.row = within(c, near(c, M_ROW, box[1] + box[3] >> level + 1, aim.row), 0, most)
        at = place(cells, header.cells, &cell)
        if c.failed or twin(cells, header.cells, &cell):
            c.failed = True
            return
        like = neighbour(at, &cell)
        for k in range(VALUES):
            cell.value[k] = like.value[k] if like and rules.inherited[k] else rules.usual[k]
        grain = walk_values(c, rules, BESIDE if like else FIRST, grain, &cell, aim)
        memmove(cells + at + 1, cells + at, (header.cells - at) * sizeof(Cell))
        cells[at] = cell
        header.cells += 1


cdef Cell* walk_cells(Coder* c, Rules* rules, Body* old, Body* goal) noexcept:
    """Returns the new cells. Most steps keep the old ones."""
    cdef size_t size = header.cells * sizeof(Cell)
    cdef bint whole = not old.header.format, lost = False, differ
    cdef int kept = 0
    for i in range(old.header.components):
        lost |= i >= header.components or components[i].id != old.components[i].id
    differ = header.cells != goal.header.cells or size and memcmp(old.cells, goal.cells, size) != 0
    if not lost and not bit(c, M_FLAG + whole, F_CELLS, differ):
        return old.cells
    memcpy(c.chances + M_VALUE * SLOTS, rules.priors[M_VALUE], 2 * SLOTS * (MODELS - M_VALUE))
    for i in range(<int>header.cells):
        cells[kept] = old.cells[i]
        kept += not lost or find(components, header.components, cells[kept].component) != NULL
    header.cells, kept = kept, 0
    walk_edits(c, rules, goal)
    walk_additions(c, rules, goal)
    for i in range(<int>header.cells):
        cells[kept] = cells[i]
        kept += cells[i].value[0] >= 0
    header.cells = within(c, kept, 0, CELLS)
    return cells
