# A busy bridge was never pulled from

Independent models that tested fleets and radios found four cases: a group behind one link that was on no other map while traffic flowed, the same behind a
gateway, a working craft at the edge whose card never left it, and an added craft that was the only link.

A craft looked for bridges only among silent craft. But an origin tells its keepers of each batch, and a new craft pushes its card, so neither falls silent.

Now a craft pulls from any asker whose vector has been ahead for 2 s, and every 3 s from any craft that pushes to it. [The design and its cost.](../spreading-on-any-links.md)

The tests are in `tests/replication/test_tangles.py`: `test_a_busy_bridge_does_not_hide_its_side`, `test_the_card_of_a_busy_craft_at_the_edge_leaves_it` and
`test_a_new_craft_is_the_only_link`. `wakemap chaos lone-links` has real craft.
