# Clones with one host name saved nothing

Found by a review. They waited for every craft's first start, or for `--machine`.

**Cause.** A machine was its host name. [A hardware address was rejected](../one-machine.md), and a boot id on a card goes
stale.

**Fix.** A pong carries the kernel's boot id, 5 bytes. It is live, so another id proves another machine.

**Test.** `test_clones_with_one_host_name_save_while_a_craft_has_never_started` in
`tests/replication/test_admission.py`.
