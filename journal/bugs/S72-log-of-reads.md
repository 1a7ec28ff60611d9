# S72: gaps in the log of reads

**Found by** a model that listed what the manual admits. Each gap was then shown by a test.

| What happened | Fix | Test |
| --- | --- | --- |
| A line that was damaged into other valid JSON passed for a true row | Each line has a CRC-32C. An old line is told by its second field, so a damaged checksum does not pass for none | `ReadLogTest.aDamagedLineIsReportedAndHidesNoOther` |
| People shared 64 series of files, so one could push out another's rows | Each has a series | `SignInTest.onePersonCannotCrowdAnotherOutOfTheLogOfReads` |
| A search missed a decimal, an instant or a UUID that a query spelled another way | Such a query's row has the plain forms | `ReadLogTest.aLiteralInAQueryIsFoundInAnySpelling` |
| A peer that could not log looked healthy | Its health fails, so balancers and commands turn to other peers | `ReadLogTest.nothingIsShownWhileItCannotBeWritten` |
| A read was answered before its row was stored, so a failed disk or a kill lost rows | The reply, or a stream's first part, waits for the sync. If that fails, the read is `unavailable`. The count of lost rows is deleted | That test, `everyReadThatWasAnsweredHasARow` and `aRowIsInItsFileBeforeItsReadIsAnswered` |
| A search by claim missed the queries that only found it | A row has hashes of the ids and identifying values that its reply showed. A reply that is too long for that matches every search | `ReadLogTest.aSearchFindsTheReadsThatOnlyFoundAClaim` |

The values themselves are not stored, since one may be withheld later. Running each logged query again at a search would be exact, but could take days, and the caller's rights may have changed.

**Limit.** An answer with only amounts or counts identifies no claim. Holders of certificates read storage themselves, so no peer can log them.

**Cost.** A checksum for each read, and more files where many people sign in. A search reads at least one file for each person. Every read over HTTP now waits for one or two syncs of the peer's disk, which it shares with all others, and a full disk stops that peer's reads.

Before [S81](S81-read-log-misses-what-was-shown.md), one run of each, pulling a claim of 20 notes, with the cluster and a Python client on three cores of a crowded machine, where a bare sync took 0.2 ms:

| | Before | After |
| --- | --- | --- |
| One caller: median, 99th percentile | 0.27 ms, 2.1 ms | 1.6 ms, 10 ms |
| 32 callers: reads a second | 2,140 | 1,720 |
| 32 callers: the peer's processor time for a read | 210 µs | 400 µs |
