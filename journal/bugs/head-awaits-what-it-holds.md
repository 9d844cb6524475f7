# Reads awaited a head that they already had

Storm 434 left three craft waiting for good for "any craft that has the earlier boots". A head had finished rounds beside a fork, and a later mend had taken that fork in, yet still named it.
The link that proved this lay in a page which those three lacked. They asked for the fork, which no craft lacked and none had, and never for the page.

They now ask for both. `test_a_craft_fetches_the_page_that_shows_a_head_to_hold_the_one_that_it_names_beside_it` shows it.
Storm 84539 once failed with such a message too, but on a draft that is gone, so we cannot tell whether this was its cause.
