# Only a name's first address was tried

An independent model that tested networks gave each host name a dead address and a working one. No craft saved or answered.

Seeds are now pinged at every address of their name. Of its own name's addresses, a craft puts on its card one whose interface is up. The test is
`test_names_whose_first_address_is_dead` in `tests/node/test_networks.py`. A dead address costs a ping in each sweep.
