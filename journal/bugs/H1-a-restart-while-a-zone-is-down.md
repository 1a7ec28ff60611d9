# H1: with one of three members down, a restart of a second stops writes

No fix exists for the writes. Admitted in the manual, and listed by a model that read it.

A is down, and B restarts. In one history B's disk is current. In another, A and B committed a transaction that C missed, and B's disk was put back. B and C hold the same bytes in both. If they wrote in the first, they would lose a transaction in the second, which has only one old disk and is within the promises.

HTTP reads end after five minutes for the same reason: the missed change could be a revocation. `RestartTest` shows the wait.
