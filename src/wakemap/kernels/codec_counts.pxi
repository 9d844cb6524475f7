# The header and the components: first a guess from the old body, then what it missed.


cdef void next_pace(Header* old, Header* new) noexcept:
    """The rows to expect in a batch, and how far off that guess has been, both in sixteenths."""
    cdef int64_t batches = new.step - old.step if new.format >= REVIEWED else 1
    cdef int64_t rows = min(16 * max(new.measurements - old.measurements, 0) // batches, 1 << 14)
    cdef int64_t rate = old.extra[0], jitter = old.extra[1], miss = llabs(rows - rate)
    new.extra[0] = rows if miss <= 4 or miss > 32 + 4 * jitter else rate + (rows - rate) // 4
    new.extra[1] = (7 * jitter + min(miss, 2 * jitter + 48)) // 8 if old.format else 0


cdef void advance(Header* old, int64_t rows) noexcept:
    """Those seen at the old review are seen at the new, and the new rows go by the shares."""
    cdef int64_t total = 0, upto = 0, given = 0, due, dither
    cdef bint reviewed = header.format >= REVIEWED
    for i in range(header.components):
        if components[i].field[0] == (old.extra[REVIEW] if reviewed else old.last_t):
            components[i].field[0] = header.extra[REVIEW] if reviewed else header.last_t
        rows -= components[i].count
        total += components[i].field[PULSE] * components[i].field[PULSE]
    if header.components and not total:
        components[0].count += max(rows, 0)
    dither = (header.step * 40503 & 0xFFFF) * total >> 16
    for i in range(header.components if rows > 0 and total else 0):
        upto += components[i].field[PULSE] * components[i].field[PULSE]
        due = rows // total * upto + (rows % total * upto + dither) // total
        components[i].count += due - given
        given = due


cdef void walk_counts(Coder* c, Rules* rules, Header* old, Header* goal, int batches) noexcept:
    global header
    cdef bint whole = not old.format
    header = old[0]
    header.format = rules.format
    if whole:  # Its first bits tell the formats apart.
        within(c, raw(c, rules.mark_bits, rules.mark), rules.mark, rules.mark)
    header.step = within(c, near(c, M_STEP + whole, old.step + batches, goal.step), 0, 1LL << 40)
    cdef int64_t steps = min(max(header.step - old.step, 0), 1 << 20)
    header.last_t = within(c, near(c, M_TIME + whole, old.last_t + steps, goal.last_t), 0, MOST)
    cdef int64_t guess = old.measurements + (old.extra[0] * steps + 8 >> 4)
    cdef int scale = SCALES - 1 if whole else min(bit_length(old.extra[1] * steps), SCALES - 2)
    header.measurements = within(c, near(c, M_TOTAL + scale, guess, goal.measurements), 0, MOST)
    if steps:
        next_pace(old, &header)


cdef void walk_extras(Coder* c, Rules* rules, bint whole, Header* goal) noexcept:
    header.extra[REVIEW] = header.last_t * (header.format >= REVIEWED)
    if whole:
        header.extra[SINCE] = max(header.last_t - min(header.step, 1 << 20), 0)
    if bit(c, M_FLAG + whole, F_EXTRAS, memcmp(header.extra, goal.extra, 8 * EXTRAS) != 0):
        for k in range(EXTRAS):
            guess = header.extra[k - 2 if whole and BOX + 2 <= k < BOX + 4 else k]
            header.extra[k] = limited(c, M_EXTRA + 2 * k + whole, guess, goal.extra[k], rules.extra[k])


cdef Component* aims[COMPONENTS]  # What a writer wants each component to become.
cdef bint born[COMPONENTS]


cdef void walk_members(Coder* c, Body* old, Body* goal, bint whole) noexcept:
    cdef int size = old.header.components, goal_size = goal.header.components
    cdef bint differ = size != goal_size, held = True
    for i in range(0 if differ else size):
        differ |= old.components[i].id != goal.components[i].id
    differ = bit(c, M_FLAG + whole, F_MEMBERS, differ)
    header.components = 0
    for id in range(COMPONENTS if differ else size):
        was = find(old.components, size, id) if differ else old.components + id
        aim = find(goal.components, goal_size, id if differ else was.id)
        if differ:
            held = bit(c, M_MEMBER + whole, (was != NULL) + 2 * held + 4 * (id < 3), aim != NULL)
        if held:
            i, header.components = header.components, header.components + 1
            aims[i], born[i] = aim if aim else &NO_COMPONENT, was == NULL
            components[i] = was[0] if was else NO_COMPONENT
            if born[i]:
                born_t = header.extra[REVIEW] if header.format >= REVIEWED else header.last_t
                components[i].id, components[i].field[0], components[i].field[1] = id, born_t, born_t


cdef void walk_shares(Coder* c, bint whole, int64_t left) noexcept:
    """The misses come in multiples of one power of two. The largest count is what is left."""
    cdef int64_t misses = 0, miss
    cdef int largest = 0, shift = 0, scale = -1
    for i in range(header.components):
        largest = i if components[i].count > components[largest].count else largest
    for i in range(header.components if c.writing else 0):
        misses |= llabs(aims[i].count - components[i].count) * (i != largest)
    if bit(c, M_FLAG + whole, F_COUNTS, misses > 0):
        shift = within(c, natural(c, M_SHIFT, bit_length(misses & -misses) - 1), 0, 50)
        scale = min(bit_length(misses >> shift), SCALES) - 1
        scale = within(c, natural(c, M_SCALE + whole, scale), 0, SCALES - 1)
    for i in range(header.components):
        if i != largest and scale >= 0:
            miss = near(c, M_COUNT + scale, 0, aims[i].count - components[i].count >> shift)
            miss = within(c, miss, -MOST >> shift, MOST >> shift) * (<int64_t>1 << shift)
            components[i].count = within(c, components[i].count + miss, 0, MOST)
        left -= components[i].count * (i != largest)
    components[largest].count = within(c, left, 0, MOST if header.components else 0)


cdef void walk_fields(Coder* c, Rules* rules, int i, int first, int last) noexcept:
    cdef int64_t* field = components[i].field
    for k in range(first, last):
        guess = components[i - 1].field[k] if born[i] and i and k != 3 else field[k]
        field[k] = limited(c, M_FIELD + 2 * k + born[i], guess, aims[i].field[k], rules.field[k])


cdef void walk_tag(Coder* c, int i) noexcept:
    cdef Component* new = components + i
    cdef Component like = components[i - 1 if i and not new.tag_bytes else i]
    new.tag_bytes = within(c, near(c, M_TAG_SIZE, like.tag_bytes, aims[i].tag_bytes), 0, TAG_BYTES)
    memset(new.tag, 0, TAG_BYTES)
    for k in range(new.tag_bytes):
        slot = SLOTS - 1 if k >= like.tag_bytes else min(k, SLOTS - 2)
        other = bit(c, M_TAG_BYTE, slot, aims[i].tag[k] != like.tag[k])
        new.tag[k] = raw(c, 8, aims[i].tag[k]) if other else like.tag[k]


cdef inline bint differs(int i, int first, int last) noexcept:
    return memcmp(&components[i].field[first], &aims[i].field[first], 8 * (last - first)) != 0


cdef inline bint retagged(int i) noexcept:
    return memcmp(&components[i].tag_bytes, &aims[i].tag_bytes, 8 + TAG_BYTES) != 0


cdef void walk_components(Coder* c, Rules* rules, Body* old, Body* goal) noexcept:
    cdef bint whole = not old.header.format, lives = False, pulses = False
    cdef int64_t rows = header.measurements, unplaced = rows
    for i in range(goal.header.components):
        unplaced -= goal.components[i].count
    if header.format >= REVIEWED:
        rows -= within(c, natural(c, M_UNPLACED, unplaced), 0, rows)
    walk_members(c, old, goal, whole)
    advance(old.header, rows)
    walk_shares(c, whole, rows)
    for i in range(header.components if c.writing else 0):
        lives |= differs(i, 0, PULSE) or retagged(i)
        pulses |= differs(i, PULSE, FIELDS)
    for i in range(header.components if bit(c, M_FLAG + whole, F_LIVES, lives) else 0):
        if bit(c, M_FLAG + born[i], F_LIFE, differs(i, 0, PULSE) or retagged(i)):
            walk_fields(c, rules, i, 0, PULSE)
            if bit(c, M_FLAG + born[i], F_TAG, retagged(i)):
                walk_tag(c, i)
    for i in range(header.components if bit(c, M_FLAG + whole, F_PULSES, pulses) else 0):
        walk_fields(c, rules, i, PULSE, FIELDS)
