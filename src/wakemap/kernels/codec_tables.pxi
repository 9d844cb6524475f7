# The tables of stays, corners and hours. A row keeps its place, and a new one is like the last.


cdef void guess_tables(Body* old) noexcept:
    """Stays that were open at the old review last until the new."""
    cdef int64_t* row = tables
    cdef int64_t* was = old.tables
    for t in range(TABLES):
        memset(row, 0, 8 * WIDTH[t] * header.extra[ROWS + t])
        for i in range(min(header.extra[ROWS + t], old.header.extra[ROWS + t])):
            memcpy(row + i * WIDTH[t], was + i * WIDTH[t], 8 * WIDTH[t])
            if t == 0 and row[i * WIDTH[t] + END] == old.header.extra[REVIEW]:
                row[i * WIDTH[t] + END] = header.extra[REVIEW]
        row += WIDTH[t] * header.extra[ROWS + t]
        was += WIDTH[t] * old.header.extra[ROWS + t]


cdef void walk_tables(Coder* c, Rules* rules, Body* old, Body* goal) noexcept:
    cdef int64_t* row = tables
    cdef int64_t* aim = goal.tables if c.writing else tables
    cdef int first = 0, kind, size
    cdef bint changed = memcmp(header.extra + ROWS, old.header.extra + ROWS, 8 * TABLES) != 0
    guess_tables(old)
    if not changed and entries(&header):
        changed = bit(c, M_FLAG, F_TABLES, memcmp(tables, aim, 8 * entries(&header)) != 0)
    for t in range(TABLES if changed else 0):
        changed, size = False, 8 * WIDTH[t]
        for i in range(header.extra[ROWS + t]):
            kind = 0 if i < old.header.extra[ROWS + t] else 1 + (i > 0)
            if kind == 2:
                memcpy(row, row - WIDTH[t], size)
            elif kind == 1 and t == 0:
                row[END - 1] = row[END] = header.extra[REVIEW]
            slot = changed + 2 * (t == 0 and row[END] == header.extra[REVIEW])
            slot += 4 * (i + 1 == header.extra[ROWS + t])
            changed = kind or bit(c, M_CHANGED + t, slot, memcmp(row, aim, size) != 0)
            for k in range(WIDTH[t] if changed else 0):
                model = M_ENTRY + 3 * (first + k) + kind
                row[k] = limited(c, model, row[k], aim[k], rules.entry[first + k])
            row, aim = row + WIDTH[t], aim + WIDTH[t]
        first += WIDTH[t]
