# The evidence that two pieces are one flow. `join.Rules` explains each constant.
#
# Every processor makes the same choices here: the arithmetic is + - * / and sqrt, in a fixed order.

from libc.math cimport fabs, sqrt

from wakemap.model._piece cimport Normal, Piece, Prior, fit, predict, separation

cdef struct Rules:
    double spread_along, spread_across, bend_along, bend_across
    double ahead_m, aside_m, close, far, opposed, alike
    double vessel, curvature, best, worst, corner, corner_speed, corner_clearance, onward
    double friend_range, foe_range, friend_vessels, foe_vessels
    double abreast, gap, gap_range, gap_vessels, gap_odds, cover
    double density, width, emptiness, overlap

cdef struct Verdict:
    double odds             # That two pieces are one flow, in nats. Zero is no opinion.
    double closeness
    bint corner             # They agree only in that one ends where the other begins.

cdef struct Node:
    Piece piece
    double xx, xy, yy       # Its reach: the covariance of its positions, padded.
    double length2, width2  # The same along and across its flow.
    double length           # Its own standard deviation along the flow.
    double density          # The square root of its vessels for each square metre of its reach.


cdef inline void measure(Node* node, const double* moments, const Rules* r) noexcept nogil:
    cdef Prior prior = Prior(r.spread_along, r.spread_across, r.bend_along, r.bend_across,
                             0, 0, 0, 0, 0)
    cdef Piece* p = &node.piece
    fit(p, moments, &prior)
    cdef double ex = p.ex, ey = p.ey
    cdef double length2 = max(ex * ex * p.xx + 2 * ex * ey * p.xy + ey * ey * p.yy, 0.0) / p.n
    cdef double ahead = r.ahead_m * r.ahead_m / sqrt(p.n) + 0.1 * length2
    cdef double aside = r.aside_m * r.aside_m / (p.n * p.n) + 625
    node.xx = p.xx / p.n + ahead * ex * ex + aside * ey * ey
    node.xy = p.xy / p.n + (ahead - aside) * ex * ey
    node.yy = p.yy / p.n + ahead * ey * ey + aside * ex * ex
    node.length, node.length2 = sqrt(length2), length2 + ahead
    node.width2 = (node.xx + node.yy - node.length2) * (1 + r.gap_vessels / p.n)
    node.density = sqrt(p.n / sqrt(node.xx * node.yy - node.xy * node.xy))


cdef inline double distance2(double xx, double xy, double yy, double x, double y) noexcept nogil:
    return (yy * x * x - 2 * xy * x * y + xx * y * y) / (xx * yy - xy * xy)


cdef inline double extent(const Node* s, double dx, double dy) noexcept nogil:
    return sqrt(s.xx * dx * dx + 2 * s.xy * dx * dy + s.yy * dy * dy) + 1


cdef inline Normal at_border(const Piece* p, double x, double y, double overlap,
                             const Rules* r) noexcept nogil:
    """The piece's process at a point, with slack for the curvature that a plane leaves out."""
    cdef Normal g = predict(p, x, y, r.vessel)
    cdef double du = g.u - p.u, dv = g.v - p.v
    cdef double slack = r.curvature * r.curvature * (du * du + dv * dv) + 1e-4 * p.speed * p.speed
    cdef double ahead = overlap * p.ahead.variance
    g.uu += slack + ahead * p.ex * p.ex
    g.uv += ahead * p.ex * p.ey
    g.vv += slack + ahead * p.ey * p.ey
    return g


cdef inline bint leads(const Node* first, const Node* second, const Rules* r) noexcept nogil:
    """Whether the first piece ends where the second begins, as when a lane turns a corner."""
    cdef const Piece* a = &first.piece
    cdef const Piece* b = &second.piece
    cdef double dx = b.x - a.x, dy = b.y - a.y, cosine = a.ex * b.ex + a.ey * b.ey
    cdef double ahead_a = a.ex * dx + a.ey * dy, ahead_b = b.ex * dx + b.ey * dy
    return (fabs(a.speed - b.speed) < r.corner_speed * (a.speed + b.speed)
            and ahead_a > max(r.corner_clearance * (first.length + cosine * second.length), 0.0)
            and ahead_b > max(r.corner_clearance * (second.length + cosine * first.length), 0.0)
            and 7 * ahead_a * ahead_b > dx * dx + dy * dy)


cdef inline double mismatch(double a, double b) noexcept nogil:
    """Zero for equal values, rising to one as their ratio grows."""
    return (a - b) * (a - b) / (a * a + b * b)


cdef inline double log_odds(const Node* first, const Node* second, double apart,
                            const Rules* r) noexcept nogil:
    """That two pieces are one flow, from the distance of their processes where they meet."""
    cdef const Piece* a = &first.piece
    cdef const Piece* b = &second.piece
    cdef double dx = b.x - a.x, dy = b.y - a.y, near = extent(first, dx, dy)
    cdef double share = near / (near + extent(second, dx, dy))
    cdef double overlap = r.overlap * (0.07 + mismatch(a.n, b.n)) / (1 + apart * apart / 4)
    cdef Normal ga = at_border(a, a.x + share * dx, a.y + share * dy, overlap, r)
    cdef Normal gb = at_border(b, a.x + share * dx, a.y + share * dy, overlap, r)
    cdef double det = (ga.uu + gb.uu) * (ga.vv + gb.vv) - (ga.uv + gb.uv) * (ga.uv + gb.uv)
    # How much rarer such a match is between strangers; 8 (q - 1) / (q + 1) is about log q^4.
    cdef double q = sqrt(sqrt((a.speed * b.speed + 1) / sqrt(det)))
    cdef double odds = min(8 * (q - 1) / (q + 1) - separation(ga, gb) / 2, r.best)
    odds -= r.density * mismatch(first.density, second.density)
    return max(odds - r.width * mismatch(first.width2, second.width2), -r.worst)


cdef inline bint side_by_side(const Node* first, const Node* second, const Rules* r) noexcept nogil:
    """Whether two pieces run abreast and alike, without touching."""
    cdef const Piece* a = &first.piece
    cdef const Piece* b = &second.piece
    cdef double ex = a.ex * first.length2 + b.ex * second.length2
    cdef double ey = a.ey * first.length2 + b.ey * second.length2, norm2 = ex * ex + ey * ey
    cdef double along = ex * (b.x - a.x) + ey * (b.y - a.y)
    cdef double across = ex * (b.y - a.y) - ey * (b.x - a.x)
    cdef double length2 = (first.length2 + second.length2) * norm2
    return (a.ex * b.ex + a.ey * b.ey > 0.25 and fabs(a.speed - b.speed) < 0.2 * (a.speed + b.speed)
            and along * along < r.abreast * length2 and across * across < r.gap_range * length2
            and across * across > r.gap * (first.width2 + second.width2) * norm2)


cdef inline bint precedes(const Node* first, const Node* second) noexcept nogil:
    """An order by content, so that a pair's rounding does not depend on which came first."""
    cdef const double* a = <const double*>first
    cdef const double* b = <const double*>second
    cdef size_t i
    for i in range(sizeof(Node) // sizeof(double)):
        if a[i] != b[i]:
            return a[i] < b[i]
    return True


cdef inline Verdict compare(const Node* p, const Node* q, const Rules* r) noexcept nogil:
    cdef double cosine = p.piece.ex * q.piece.ex + p.piece.ey * q.piece.ey
    cdef double apart = distance2(p.xx + q.xx, p.xy + q.xy, p.yy + q.yy,
                                  q.piece.x - p.piece.x, q.piece.y - p.piece.y)
    cdef bint opposed = cosine < -0.3, corner = False
    if not apart < (r.opposed if opposed else r.far):
        return Verdict(0, 0, False)
    if not precedes(p, q):
        p, q = q, p
    cdef double odds = -r.worst if opposed else log_odds(p, q, apart, r)
    if not opposed and odds < r.corner and (leads(p, q, r) or leads(q, p, r)):
        corner = odds <= 0
        odds = max(odds, r.corner * cosine if apart < 2 * r.close else 0)
    if odds > 0:
        odds -= r.emptiness * max(apart - r.close, 0.0) * min(p.piece.n, q.piece.n, 16.0)
        odds = max(odds, 0.0)
    apart /= r.friend_range if odds > 0 else r.foe_range
    return Verdict(odds, 1 / (1 + apart * apart), corner)
