# A week that came as two files closed routes after an hour's silence

An independent model that played a harbour's engineer found it.

**Cause.** The second file is shared out by other sectors, and states no time. So a craft gets rows of water that another has stated. A piece's longest silence was scaled by its own stream's watch of its water: 76,500 s became 146.

**Fix.** A file's pieces go by the fleet's watch of that water. Other streams do not, since a patrol's silence includes its time away.

**Left.** In the model alone, with three craft, two files give 42 patterns where one gives 31.

**Test.** `tests/model/test_watched_once.py`, `test_a_second_file_of_the_same_hours_may_go_to_another_craft`.
