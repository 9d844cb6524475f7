# `Lanes` is four doubles that are worked on at once. Cython takes it for one double, and C++ makes
# it of the processor's own vectors: GCC keeps a wider vector in memory, which is far slower.

cdef extern from *:
    r"""
    #if defined(__x86_64__) && !defined(__clang__)
    #define HAS_AVX2 __builtin_cpu_supports("avx2")
    #else
    #define HAS_AVX2 false
    #undef FOR_AVX2
    #endif

    #ifdef FOR_AVX2
    #pragma GCC target("avx2")
    #define PER_PART 4
    #define four(a, b, c, d) (Lanes{{Part{double(a), double(b), double(c), double(d)}}})
    #else
    #define PER_PART 2
    #define four(a, b, c, d) (Lanes{{Part{double(a), double(b)}, Part{double(c), double(d)}}})
    #endif

    #define flat __attribute__((flatten)) void

    typedef double Part __attribute__((vector_size(8 * PER_PART), aligned(8)));

    struct Lanes {
        Part part[4 / PER_PART];
    };

    #define BY_PARTS(value) { \
        Lanes result; \
        for (int i = 0; i < 4 / PER_PART; i++) result.part[i] = value; \
        return result; \
    }

    static inline Lanes lanes(Lanes x) { return x; }
    static inline Lanes lanes(double x) BY_PARTS(x - Part{})
    static inline double lane(Lanes x, int i) { return x.part[i / PER_PART][i % PER_PART]; }

    static inline Lanes choose(Lanes a, Lanes b, Lanes yes, Lanes no)
        BY_PARTS(a.part[i] < b.part[i] ? yes.part[i] : no.part[i])
    #define if_less(a, b, yes, no) choose(lanes(a), lanes(b), lanes(yes), lanes(no))

    #define OPERATOR(op) \
        static inline Lanes operator op(Lanes a, Lanes b) BY_PARTS(a.part[i] op b.part[i]) \
        static inline Lanes operator op(Lanes a, double b) { return a op lanes(b); } \
        static inline Lanes operator op(double a, Lanes b) { return lanes(a) op b; }
    OPERATOR(+)
    OPERATOR(-)
    OPERATOR(*)
    OPERATOR(/)
    static inline Lanes operator-(Lanes a) BY_PARTS(-a.part[i])
    """
    ctypedef double Lanes
    ctypedef void flat  # `void`, for a function into which all that it calls is inlined.
    Lanes lanes(double) nogil
    Lanes four(double, double, double, double) nogil
    double lane(Lanes, int) nogil
    Lanes if_less(Lanes a, Lanes b, Lanes yes, Lanes no) nogil  # Any of them may be a double.
    void prefetch "__builtin_prefetch"(const void*) nogil
    bint HAS_AVX2
