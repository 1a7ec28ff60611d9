# Losing nodes with the defences off

`off.patch` applies to `b399d4c`. Block reads never ask a second keeper, a peer never leaves its relays, a commit waits for
every log member, and a lease lasts 10 s. `bin/bench run --losses` then only pauses nodes, since a killed one would stop everything
for good. The figures are in [Performance](../../figures-0.2.0.md#losing-a-node-at-peak).
