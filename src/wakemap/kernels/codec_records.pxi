# The records of a body as `model/publish/body.py` lays them out, and the models that code them.

cdef enum:
    REVIEWED = 4  # The first format with reviews. The next differs from it only by its `Rules`.
    BY_DIGITS = 6  # The first that codes timetables digit by digit.
    HOURS = 168  # The first key of a timetable.
    COMPONENTS = 255
    CELLS = 4096
    DEPTH = 15
    TAG_BYTES = 64
    EXTRAS = 18  # Of a header: the pace, and from SINCE on those of the shape.
    SINCE = 2
    BOX = 4
    REVIEW = 12
    ROWS = 15  # Of each of the TABLES.
    FIELDS = 13  # Of a component: first those of its life, from PULSE on those of its pulse.
    PULSE = 7
    TABLES = 3  # Stays, corners and hours.
    TABLE_ROWS = 4096
    COLUMNS = 15 + 3 + 3
    END = 4  # The column of a stay's end.
    VALUES = 18  # Of a cell.
    REMAINDERS = 3
    GRAINS = 8
    SCALES = 16
    DELTA_BYTES = 1 << 18
    CHANGED = 0, FIRST, BESIDE  # The kinds of cell in a difference.

cdef enum:  # The slots of M_FLAG, of which the second model serves a whole body.
    F_EXTRAS, F_MEMBERS, F_COUNTS, F_LIVES, F_PULSES, F_LIFE, F_TAG, F_CELLS, F_DROPPED
    F_SHAPE, F_TABLES

cdef enum:
    M_FLAG = 0
    M_STEP = 2
    M_TIME = M_STEP + 2
    M_TOTAL = M_TIME + 2
    M_EXTRA = M_TOTAL + SCALES
    M_MEMBER = M_EXTRA + 2 * EXTRAS
    M_SCALE = M_MEMBER + 2
    M_COUNT = M_SCALE + 2
    M_FIELD = M_COUNT + SCALES
    M_CHANGED = M_FIELD + 2 * FIELDS
    M_ENTRY = M_CHANGED + TABLES  # By column, then changed, first or added.
    M_DIGIT = M_ENTRY + 3 * COLUMNS  # The last at its place stayed or changed, or its row is new.
    M_TAG_SIZE = M_DIGIT + 3
    M_TAG_BYTE, M_UNPLACED, M_SHIFT, M_EDITS, M_ADDED, M_LEVEL, M_COLUMN, M_ROW, M_GRAIN
    M_GAP = M_GRAIN + 3 * GRAINS
    M_VALUE = M_GAP + SCALES  # By grain, then changed, first or with a neighbour, then value.
    MODELS = M_VALUE + GRAINS * 3 * VALUES

cdef int64_t MOST = <int64_t>1 << 50
cdef int[TABLES] WIDTH = [15, 3, 3]

cdef struct Header:
    uint16_t format, components
    uint32_t cells
    int64_t measurements, step, last_t
    int64_t extra[EXTRAS]

cdef struct Component:
    int64_t id, count
    int64_t field[FIELDS]  # The first two are last_t and first_t, and PULSE's is the share.
    int64_t tag_bytes
    uint8_t tag[TAG_BYTES]

cdef struct Cell:
    int16_t column, row, level, component
    int16_t value[VALUES]
    int16_t remainder[REMAINDERS]

cdef struct Body:
    Header* header
    Component* components
    int64_t* tables
    Cell* cells

cdef Header NO_HEADER
cdef Component NO_COMPONENT
cdef Cell NO_CELL

# The body that a walk is building.
cdef Header header
cdef Component components[COMPONENTS]
cdef int64_t tables[TABLE_ROWS * COLUMNS]
cdef Cell cells[2 * CELLS]


cdef Body view(bytes data, int format) except *:
    cdef Body body = Body(&NO_HEADER, NULL, NULL, NULL)
    cdef size_t size = len(data)
    if size == 0:
        return body
    body.header = <Header*><char*>data
    if size < sizeof(Header) or body.header.format != format:
        raise ValueError(f"not a body of format {format}")
    for k in range(TABLES):
        if not 0 <= body.header.extra[ROWS + k] <= TABLE_ROWS:
            raise ValueError(f"a body's table holds at most {TABLE_ROWS} rows")
    if body.header.components > COMPONENTS or body.header.cells > CELLS:
        raise ValueError(f"a body holds at most {COMPONENTS} components and {CELLS} cells")
    if size != body_size(body.header):
        raise ValueError("the body's length does not match its header")
    body.components = <Component*>(body.header + 1)
    body.tables = <int64_t*>(body.components + body.header.components)
    body.cells = <Cell*>(body.tables + entries(body.header))
    return body


cdef inline size_t entries(Header* h) noexcept:
    return h.extra[ROWS] * WIDTH[0] + h.extra[ROWS + 1] * WIDTH[1] + h.extra[ROWS + 2] * WIDTH[2]


cdef inline size_t body_size(Header* h) noexcept:
    return sizeof(Header) + h.components * sizeof(Component) + 8 * entries(h) + h.cells * sizeof(Cell)


cdef bytes built(Component* own, int64_t* numbers, Cell* own_cells):
    cdef bytes body = PyBytes_FromStringAndSize(NULL, body_size(&header))
    cdef Component* parts = <Component*>(<char*>body + sizeof(Header))
    memcpy(<char*>body, &header, sizeof(Header))
    cdef int64_t* after = <int64_t*>(parts + header.components)
    if header.components:
        memcpy(parts, own, header.components * sizeof(Component))
    if entries(&header):
        memcpy(after, numbers, 8 * entries(&header))
    if header.cells:
        memcpy(after + entries(&header), own_cells, header.cells * sizeof(Cell))
    return body


cdef inline Component* find(Component* among, int size, int id) noexcept:
    for i in range(size):
        if among[i].id == id:
            return among + i
    return NULL


cdef inline int64_t address(Cell* cell) noexcept:
    cdef int64_t key
    memcpy(&key, cell, 8)
    return key


cdef int place(Cell* among, int size, Cell* cell) noexcept:
    """The index at which a cell's address is, or belongs."""
    cdef int low = 0, high = size
    while low < high:
        if address(among + (low + high) // 2) < address(cell):
            low = (low + high) // 2 + 1
        else:
            high = (low + high) // 2
    return low


cdef Cell* twin(Cell* among, int size, Cell* cell) noexcept:
    cdef int i = place(among, size, cell)
    return among + i if i < size and address(among + i) == address(cell) else NULL
