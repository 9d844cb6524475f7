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


cdef void walk_digits(Coder* c, int64_t* row, int64_t* aim, bint new, int* moved) noexcept:
    """Of a timetable's row. An hour's traffic changes the same few in all, which have `moved`.
    Where one has shrunk, the scale has doubled, and the next shrink by the root of two."""
    cdef int64_t was, digit, shift, scale = 256
    for k in range(16):
        at, shift = 1 + k // 8, 5 * (k % 8)
        was, model = row[at] >> shift & 31, M_DIGIT + (2 if new else moved[0] >> k & 1)
        digit = near(c, model, 0 if new else was * scale + 128 >> 8, aim[at] >> shift & 31)
        row[at] ^= (was ^ within(c, digit, 0, 31)) << shift
        moved[0] ^= (not new and (digit > was) != moved[0] >> k & 1) << k
        scale = 181 if digit < was else 256 if digit == was > 1 else scale


cdef void walk_tables(Coder* c, Rules* rules, Body* old, Body* goal) noexcept:
    cdef int64_t* row = tables
    cdef int64_t* aim = goal.tables if c.writing else tables
    cdef int first = 0, kind, size
    cdef bint changed = memcmp(header.extra + ROWS, old.header.extra + ROWS, 8 * TABLES) != 0
    cdef bint is_leap = header.format >= BY_DIGITS and header.step - old.header.step > 64
    cdef int[2] moved = [0, 0]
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
            slot += 4 * (i + 1 == header.extra[ROWS + t]) + 8 * is_leap
            changed = kind or bit(c, M_CHANGED + t, slot, memcmp(row, aim, size) != 0)
            for k in range(WIDTH[t] if changed else 0):
                model, guess = M_ENTRY + 3 * (first + k) + kind, row[k]
                row[k] = limited(c, model, guess, aim[k], rules.entry[first + k])
                if t == 2 and row[0] >= HOURS and header.format >= BY_DIGITS:
                    walk_digits(c, row, aim, kind or row[0] != guess, &moved[row[0] & 1])
                    break
            row, aim = row + WIDTH[t], aim + WIDTH[t]
        first += WIDTH[t]
