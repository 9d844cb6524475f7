# Three craft that were started first never met

Found by an independent model that tested the links. In a new fleet of 20, none was another's seed, so they saved
nothing until one of those started. A bundle had four addresses. It now has every host, and a craft looks up 64 of those
without a card every 5 s. That adds a few bytes a craft to each bundle. `test_any_three_craft_find_each_other` in
`tests/admin/test_retiring.py` shows it.
