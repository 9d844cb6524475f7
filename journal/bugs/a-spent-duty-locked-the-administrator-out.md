# A spent duty locked the administrator out

Found by an independent model that tested the operator's tools. Four craft had 1% of 64 kbit/s, and the administrator came through their radios. Once their savings were gone, `retire --stolen` failed at every try, while sensors went on saving.

**Cause.** [Callers through the radio](api-replies-exceed-the-duty.md) then got 20 bytes a second, and a command gave up after 4 s of silence.

**Fix.** A command names itself in its TLS hello, and may then take all that the craft earns, which is 64 bytes a second there. It waits 75 s for the first craft that has taken its connection.
It is not sent a roster that it has, a craft with a duty sends no TLS tickets, and a reply whose caller has left is no longer paid for. With a wait of 45 s and with tickets, it still failed.

A store of airtime for commands alone would be much quicker, and was not built. Any larger debt comes out of the tenth that keeps a restored image lawful, so the savings would have to shrink by as much.

**Cost.** That `retire` succeeds at the first try, but takes 160 s, and the craft's saves wait meanwhile. The leads are one connection for both of its calls, and a challenge without the certificate.
A command whose craft all hang, and still take connections, fails after 75 s, for 4 s before. The hello proves nothing, so a stranger can use up the duty with it, as it already could with pings.
`status` still gives up on such a craft after 2 s.

**Test.** `test_a_command_gets_through_a_radio_that_has_no_savings`, in `tests/node/test_radio.py`.
