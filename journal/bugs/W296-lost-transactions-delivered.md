# W296: a subscription delivered transactions that a recovery had given up

A model that tested the clients suspected it from the code. The fixer reproduced it on real processes.

**How it showed.** A listener was busy with transaction 13 while `varve recover` gave up 13 to 22. The connection closed and said why. The listener was then handed 14 to 22. The same happened after `Connection.close()`, and an iterator of `Connection.log` went on too.

**Cause.** Only a fetch noticed that the connection had closed, and one fetch brings many transactions.

**Fix.** `LogIterator`, from which subscriptions read too, checks before each transaction that the connection is open. The same run then delivered only 13, and failed naming the recovery.

**Cost.** One volatile read for each transaction, on the path of a read of the log.

**Test.** `ClosedSubscriptionTest.whatWasFetchedIsNotDeliveredOnceTheConnectionHasClosed`. Without the fix its listener was handed the later transactions too.

**A lead that was no bug.** A double of `-0.0` reads back as `0.0`. `Coercion` has done that on purpose since the first commit of values, so that equal numbers are one value in an index. Queries do the same to their inputs, as `SignedZeroTest` shows. The manual did not say so, and now does.
