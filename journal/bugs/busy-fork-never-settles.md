# A head whose fine body was lost did not settle while its craft's sensor wrote

Found by storm 343, after other changes had moved its course. A retired craft had two heads, and the fine body of one was lost. That one had not settled 30 s after an order.
We first suspected the hand-over, but that had ended. The craft's sensor was still saving a batch a second through another craft, onto the other head, and no mend began until *all* heads were quiet.

A head whose fine body is lost is now mended alone once it is quiet itself. The writer then joins the two. In a scripted case that takes 12 to 14 s, where it had not happened in 30.
The cost is one more whole head, only in this case.
`tests/replication/test_busy_fork.py` shows it.
