# W72. `recover` passes over a paused peer, which then mixes given-up and new transactions

**Found by** a model that tested the later fixes of the log. It is another form of W59.

**How it showed.** With a peer stopped by a signal, `recover` named only the transactor. After new writes, a sync read on that peer had the given-up transactions in their place, and its health was `ok`.

**Cause.** A node that does not answer is taken to hold nothing, and a peer does not start afresh after a recovery.

**Fix.** The eras of W10. A node that wakes can deal with no node that is past the recovery, and starts afresh as soon as it hears from one.

**Cost.** See W10.

**Tests.** `RecoverTest.nodesThatHeldWhatIsGivenUpStartAfresh`; the check `recover_misses_paused_peer`.
