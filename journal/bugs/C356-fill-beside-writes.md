# C356: a fill crawled while others wrote

**Found by** a model that tried the manual's "while other writes go on" ([the record](../writes-tried.md)).

**How it showed.** Four clients changed or deleted random payments among 30,000, and the writer was killed once. `varve fill` took 3,759 transactions and about ten minutes, on a crowded machine. With no other writes it took 30 transactions and 10 s. The result was right.

**Cause.** A fill lists the entities once, and swaps each value for itself. Every entity that has changed since then fails its batch, and halving took several transactions to find each. The slower the fill was, the more of them there were.

**Fix.** After a failed swap the fill reads the batch's sources again, and drops all that have changed. It still halves the rest, so that a batch gets through however fast others write. The same trial then took 74 transactions and 24 s.

**Test.** `FillTest.entitiesThatOthersChangeMeanwhileCostNoTransactionEach`, in which the fill took 100 transactions, and now takes 2.
