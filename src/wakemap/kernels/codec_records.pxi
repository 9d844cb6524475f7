# The records of a body as `model/publish/body.py` lays them out, and the models that code them.

cdef enum:
    FORMAT = 3
    COMPONENTS = 255
    CELLS = 4096
    DEPTH = 15
    TAG_BYTES = 64
    EXTRAS = 12  # Of a header. The first two are the pace, and the box starts at BOX.
    BOX = 4
    FIELDS = 11  # Of a component: first those of its life, from PULSE on those of its pulse.
    PULSE = 5
    VALUES = 18  # Of a cell.
    REMAINDERS = 3
    GRAINS = 8
    SCALES = 16

cdef enum:  # The slots of M_FLAG, of which the second model serves a whole body.
    F_EXTRAS, F_MEMBERS, F_COUNTS, F_LIVES, F_PULSES, F_LIFE, F_TAG, F_CELLS, F_DROPPED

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
    M_TAG_SIZE = M_FIELD + 2 * FIELDS
    M_TAG_BYTE, M_SHIFT, M_EDITS, M_ADDED, M_LEVEL, M_COLUMN, M_ROW, M_GRAIN
    M_GAP = M_GRAIN + 3 * GRAINS
    M_VALUE = M_GAP + SCALES  # By grain, then changed, first or with a neighbour, then value.
    MODELS = M_VALUE + GRAINS * 3 * VALUES

cdef int64_t MOST = <int64_t>1 << 50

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
    Cell* cells

cdef Header NO_HEADER
cdef Component NO_COMPONENT
cdef Cell NO_CELL

# The body that a walk is building.
cdef Header header
cdef Component components[COMPONENTS]
cdef Cell cells[2 * CELLS]


cdef Body view(bytes data) except *:
    cdef Body body = Body(&NO_HEADER, NULL, NULL)
    cdef size_t size = len(data)
    if size == 0:
        return body
    body.header = <Header*><char*>data
    if size < sizeof(Header) or body.header.format != FORMAT:
        raise ValueError(f"not a body of format {FORMAT}")
    if body.header.components > COMPONENTS or body.header.cells > CELLS:
        raise ValueError(f"a body holds at most {COMPONENTS} components and {CELLS} cells")
    if size != body_size(body.header):
        raise ValueError("the body's length does not match its header")
    body.components = <Component*>(body.header + 1)
    body.cells = <Cell*>(body.components + body.header.components)
    return body


cdef inline size_t body_size(Header* h) noexcept:
    return sizeof(Header) + h.components * sizeof(Component) + h.cells * sizeof(Cell)


cdef bytes built(Cell* own):
    cdef bytes body = PyBytes_FromStringAndSize(NULL, body_size(&header))
    cdef Component* parts = <Component*>(<char*>body + sizeof(Header))
    memcpy(<char*>body, &header, sizeof(Header))
    memcpy(parts, components, header.components * sizeof(Component))
    if header.cells:
        memcpy(parts + header.components, own, header.cells * sizeof(Cell))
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
