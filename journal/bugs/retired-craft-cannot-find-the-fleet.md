# A retired craft never handed over, once all others had moved

Storm 70534 showed this, and the simulation had since started such a craft with new seeds. A retired craft gets no cards, and the others had stopped calling it.

Three craft now send a bare ping to its last address every 8 s, until it is shut out. That is all that the links let through to it unasked. It then hands over to the sender.
If it has moved as well, neither side has an address of the other, and it must be started with `--seed`. Only then does the simulation still do so.
`test_a_retired_craft_hands_over_although_all_others_have_moved` shows it.
