# W72. `recover` passes over a paused peer, which then mixes given-up and new transactions
Status: open

**Found by** a model that tested the later fixes of the log. It is another form of W59.

**How it showed.** With a peer stopped by a signal, `recover` named only the transactor. After new writes, a sync read on that peer had the given-up transactions in their place, and its health was `ok`.

**Cause.** A node that does not answer is taken to hold nothing, and a peer does not start afresh after a recovery.

**Fix.** None yet. Refusing while any listed node is silent would bar `recover` when the lost machine had other nodes on it. A peer should drop what it holds when the count of recoveries rises, which belongs with W10.

**Tests.** The check `recover_misses_paused_peer`, which is expected to fail.
