# On radios, a craft could ask for links for ever, and never for pages

In storm 201867 two joined craft still differed after 30 s, though one had the page that the other lacked. On a radio a craft first asks for single links, for twelve beats.
That time began anew with each page that the origin sealed, and a fork needs the pages themselves. It now runs from when that craft's heads could first not be compared.
Real craft seal too seldom for this to last. `test_on_radios_the_pages_of_a_fork_are_fetched_while_its_craft_seals_more` shows it.
