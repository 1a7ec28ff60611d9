# Returning to a relay gradually

`ramp.patch` applies to `0b2dfe4`. Once a shunned relay answers again, its share of a peer's reads rises from none to all over 40 s.
It [helped](../../crowded-peers.md#losing-and-regaining-the-relay) in one run, and is not shipped because it has had no test and no fault run.
