# cython: infer_types=True, boundscheck=False, wraparound=False, cdivision=True, cpow=True
# distutils: language = c++
# distutils: extra_compile_args = -fpeel-loops --param=max-completely-peeled-insns=4000 -fno-math-errno -Wno-psabi
# distutils: define_macros = FOR_AVX2=1
"""`_field`, for processors with AVX2. It gives the same bits, sooner."""

include "_field.pyx"
