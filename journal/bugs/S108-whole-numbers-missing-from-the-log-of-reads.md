# S108. The log of reads missed some whole numbers that SQL showed

**Found by** a model that read 30 values of ten types in each way, and then searched the log for each. It was never released.

**How it showed.** A search for a `bigint` found those who had read it over HTTP, and nobody who had read it in SQL. Nor was a `smallint` found.

**Cause.** The log hashed whole numbers of the Java types that HTTP shows. SQL has a `bigint` as a decimal, and converted only its `integer`.

**Fix.** `Found` takes a whole number of any type, and a decimal with no places. SQL no longer converts anything.

**Test.** `RightsTest.aWholeNumberIsFoundInTheLogWhateverItsType`, which failed before.
