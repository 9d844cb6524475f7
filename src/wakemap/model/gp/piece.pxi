# A body as the posterior keeps it, in one `bytes`: a `Piece` for each component that has cells,
# one more of no cells to end them, and then all the `Cell` records.

cdef struct Box:
    float x0, y0, x1, y1

cdef struct Piece:  # Some cells: those of one component or, without `offset`, of one pattern.
    Box box  # Around their centroids.
    float reach_m  # The greatest.
    int component, count
    int offset  # From here to the first cell, in bytes.
    double seconds, metres
    double speed  # Summed over the metres.


cdef inline const Cell* cells_of(const Piece* piece) noexcept nogil:
    return <const Cell*>(<const char*>piece + piece.offset)


cdef inline Box around(Box a, Box b) noexcept nogil:
    return Box(min(a.x0, b.x0), min(a.y0, b.y0), max(a.x1, b.x1), max(a.y1, b.y1))


cdef inline void add_piece(Piece* whole, const Piece* part) noexcept nogil:
    whole.box = around(whole.box, part.box) if whole.count else part.box
    whole.reach_m = max(whole.reach_m, part.reach_m)
    whole.count += part.count
    whole.seconds += part.seconds
    whole.metres += part.metres
    whole.speed += part.speed


cdef inline void add_cell(Piece* whole, const Cell* cell, double seconds) noexcept nogil:
    cdef Piece alone
    alone.box, alone.reach_m, alone.count = Box(cell.x, cell.y, cell.x, cell.y), cell.reach_m, 1
    alone.seconds, alone.metres = seconds, cell.metres
    alone.speed = <double>cell.metres * cell.speed
    add_piece(whole, &alone)
