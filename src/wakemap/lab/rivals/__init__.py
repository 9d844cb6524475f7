"""Two plain ways to send raw batches to every craft, for the benchmark to compare against.

A rival's craft answers the same HTTP calls as a real one, so the same sensors and the same
freshness probe drive both. It only counts what arrives: it does not learn, store or encrypt.
The rivals on radios are in `radios`.
"""

KINDS = ("gossip", "nats")
API_PORT = 7400
PEER_PORT = 7401
