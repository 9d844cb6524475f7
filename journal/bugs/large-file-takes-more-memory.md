# A large file took 16 MB more than a small one

The project's test of it failed once: 160.1 MB, where 159.1 were allowed.

**Cause.** A block of text becomes 28 MB of small strings. About 45 objects of each block outlive it, and pin the arenas of Python's allocator that they lie in.
After six blocks, some 10 MB are given back before the sort; after eighteen, none. The sort's parts, with their copies, took 23 MB on top of that. It levels off, and hashing makes it vary by 3 MB.

**Fix.** Parts are half as long, and two copies are gone. The sort now fits under the peak of reading.

| Rows | Peak before, MB, 4 runs | After, 8 runs |
|---|---|---|
| 200,000 | 144 to 145 | 142 to 143 |
| 600,000 | 156 to 159 | 142 to 144 |
| 1,800,000 | 162 to 163 | 146 to 147 |

**Test.** `test_a_large_file_is_read_in_bounded_memory_and_an_endless_line_is_refused`, with its limit as it was.
