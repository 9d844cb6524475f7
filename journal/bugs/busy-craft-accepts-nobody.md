# A craft with many readers gave sensors silence

An independent model that tested the HTTP server ran 1,000 readers, each asking again at once. A sensor on a new connection had
no reply in 20 s.

The server accepted one connection in each turn of its loop. With 1,000 ready sockets a turn takes about 0.3 s, so the queue of 512
moved at three a second. It now accepts all who wait. The same sensor gets its feed in 1.3 s.

The review of the node had left a related door open: at 2,000 connections the oldest was broken, whoever held it, so callers with
no key could break a sensor's. So too with the 32 MiB of unanswered requests, where 2,000 requests of 16 kB are each smaller than a
batch. Connections are now grouped by the kind of key that they have shown, and the largest group pays. Breaking keyless ones first was
considered: beside 2,000 leaked connections with keys, each newcomer would then break the one before it in its handshake.

The tests are in `tests/node/test_server.py`: `test_all_who_wait_are_let_in_within_a_few_turns_of_the_loop` and the two before it.
