# Which address a radio sends from, and which port a fleet uses

## The problem

Links are known by their addresses. Linux sends a limited broadcast from the interface's first address,
and unicast from the one on the neighbour's subnet. With two addresses, a neighbour knocked at one and
was answered from the other, so no handshake ended. A DHCP client's link-local address was enough, and
the log said "unreachable: none". `SIOCGIFADDR` also misses an address that has a label.

## The choice

Every datagram carries `IP_PKTINFO` with one source. These rules for it were weighed on paper against
the known cases; only the last was built.

| Rule | Fails when |
|---|---|
| The first address | All radios have their maker's first: Linux drops what comes from an address of its own |
| The last that is not link-local | One craft gains an address under `rp_filter`. That worked before |
| **One in the subnet of craft that are heard; while none is, each in turn for 5 s** | No known case. A cold start with a maker's address can take 5 s longer |

Addresses and the bridge come from netlink. `/sys/class/net` shows the namespace of whoever mounted
it, and psutil knows no bridges.

## Causes

A craft cannot see its twin: the kernel drops those packets, and an ARP probe needs `CAP_NET_RAW`. So a
craft that reaches too few always names its own address and those that it hears, as a question.
`rp_filter` is named only when it is on. A second `--radio` is refused: two channels would need two sets
of neighbours, and a direct link between two craft already joins them.

## The port

DDS takes UDP 7400, 7401 and those from 7410 on, so a craft on 7401 stopped a robot's own software.
Sharing the port with `SO_REUSEADDR` would give unicast to whichever bound last. New fleets use 7403, and
the port is stored in `fleet.json` and each bundle. Files without it mean 7401. `tests/node/test_networks.py` runs
Cyclone DDS's `ddsperf` before and after a craft.
