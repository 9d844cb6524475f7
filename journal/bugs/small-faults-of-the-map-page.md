# Small faults of the map page

An independent model that tried the map in Chromium found these. The tests are in `tests/map`.

| Fault | Cause and fix | Test |
|---|---|---|
| A dropped vessel lost its typed speed and course. | Only typing after the drop was respected. The page now remembers which fields were typed. | `test_a_dropped_vessel_keeps_what_was_typed` |
| A speed read 21.5 ± 39.5 kn. | The margin is a Gaussian's. One that reaches under 0 is now a range from 0, also in `wakemap velocity`. | `test_a_course_that_is_not_known_is_not_given` |
| Ages stood still in an outage. | They were written only at a reply, or a move of the mouse. The page's timer now writes them. | `test_ages_go_by_the_crafts_clock_and_grow_while_it_does_not_answer` |
| A closed notice stayed closed as more craft were lost. | It returned only after all were back. Each new loss now brings it back. | `test_a_closed_notice_returns_when_more_craft_are_lost` |
| **Show all** lost the hour. | The history held only the period. | `test_the_hour_comes_back_after_a_pick` |
| A key of 40,000 characters ended the prompt for good. | It got 431 and not 401. The page now refuses it itself. | `test_a_huge_key_is_asked_for_again` |
| A fleet that was never fed showed an alarm, and a low window no pattern. | The first now has a state of its own. The second has its lists beside the map. | `test_a_low_window_shows_a_pattern_and_an_unfed_fleet_no_alarm` |
| A gate's Speed column was cut off. | Long margins could not wrap. | `test_a_long_name_leaves_room_for_a_gates_speeds` |
| A lost craft's hatching looked like unwatched water, which was faint at night. | The first is now crossed, and the second brighter. | `test_at_night_a_lost_crafts_hatching_differs_from_that_of_unwatched_water` |
| Closing a zone on its first corner was sometimes refused. | A click near that corner now closes it. | `test_a_click_on_its_first_corner_closes_a_zone` |
| Esc deleted a finished gate. | Only its own button now does. | `test_a_gate_counts_each_way_and_goes_with_the_address` |
| On a phone the slider was too fine, and a download's name lacked its period. | Buttons step by an hour, and the name has it. | `test_the_list_the_lines_and_a_files_name_follow_the_hour_step_by_step` |
| "Preparing" could stay for good. | The download's end is now recorded. | The same, and `test_a_download_that_fails_says_so` |
| Some errors were in the API's words. | The page rewords them. | `test_a_refusal_is_in_the_pages_own_words` |
| A new pattern left the list with no event. | Every departure is now an event. | `test_no_pattern_leaves_the_list_without_an_event` |
