# Repeated calls held up all saves on radios

An independent model that tested the core restarted eight craft around one relay, on a colliding channel of 64 kbit/s. Each sensor repeated 32 calls, and most craft then saved no fresh batch for minutes.
Each repeat has a piece of its own, one letter carried all of them, and the writer folds nothing until its save has landed.

| Guests in one save | Repeats saved in 120 s, of 256 | Each craft's fresh batch |
|---|---|---|
| All that wait | 77 | Three of eight not in 120 s |
| Up to 2 kB | 81 | Four of eight not in 120 s |
| **One, doubling up to eight while saves follow each other briskly** | 154; 138 | 19 to 39 s; 10 to 63 s |

Each figure is one run on busy cores. The last missed its tester's limit of 60 s. The same batches on a new feed take 15 to 27 s. The repeats themselves are still slow, since the relay must send every piece once more within its share of the air.
Tiny pieces always go eight at a time: storm 201764 showed that a slow relay otherwise drains them too slowly. On a free channel 32 repeats now take seven saves, for one. `test_on_radios_a_save_carries_the_pieces_of_only_a_few_guests` shows the limit.
