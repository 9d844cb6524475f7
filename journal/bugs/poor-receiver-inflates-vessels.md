# A poor receiver doubled its vessels

An independent model that tested the answers found it. The lowest-numbered craft heard one report in ten: rows were exact, but there were 55 vessels for 30.

**Cause.** The good receiver learned a vessel again from 30 to 60 s after the poor one's last row, whose next row stands for up to 120 s.

**Fix.** A vessel stays the other craft's for four of its longest recent gaps there, up to four minutes. A fixed four minutes would leave a hole in every lane that sails out of the first craft's range.

**A wrong guess:** that this is enough. Real craft then showed 72. In each pause of the poor receiver, the good one took it for gone, and one learned row pays for two minutes. So it is gone only after
four of its longest recent pauses. With rows sent through the API, 30 vessels show as 24 to 27 where it hears a tenth, and 26 to 30 at a fifth. The run that found it now shows 27.

**Test.** `test_a_vessel_that_a_poor_receiver_follows_weighs_about_once_in_all`.
