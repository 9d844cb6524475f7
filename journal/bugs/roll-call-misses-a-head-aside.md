# A roll call missed a head that waited for a page

In storm 90567, after 16 bad disks, a restored craft answered reads without batches of its own that another craft had. That one had set their head aside for want of a page, and named only its other heads in its answer.
An answer now names those too, unless their page is lost. `test_an_answer_to_a_roll_call_names_a_head_that_waits_for_a_page` shows it.
In that storm the page proves to be on no disk, so it still fails 13 s later, for [that open bug](../what-a-disk-awaits.md#what-cannot-be-had).
