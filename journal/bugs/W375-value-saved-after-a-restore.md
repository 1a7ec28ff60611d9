# W375: a value that was sealed before a restore and saved after it was missed

## Found by

A model that tested the fixes of erasure.

## How it showed

Until the next sweep, `find` missed such a value, and sealing for a subject whose key the restore had lost made a second key.

## Cause

The key store was compared with Varve once after a restore. From then on, sealing moved the mark without reading anything.

## Fix

The mark moves only by reading. Each process keeps a list of the values after it, and extends that from the newest facts.
`find` fetches the keys of those that could be its text. A subject that has one gets no new key. A call that finds the list long compares it with the store, and moves the mark for every process.

To compare at every call would add three transactions to each `find` and each new subject, one thread at a time.

While no value of a subject is saved, nothing knows that it had a key, and it can still get a second. The first is lost either way, and [`find` then fails](W374-value-under-a-second-key.md) beside its value.

## Cost

Each sealed value is read and opened once more, in batches of about 1,000, by a process that seals or searches. Such a process also reads the new values of every `bytes` attribute, [when it compares](C439-documents-stop-sealing.md). A sweep no longer reads a day's values.

[A program](../experiments/erasure/README.md) sealed 3,000 new people, and searched after each hundred. It ran twice on each version, on three cores of an overloaded machine.

| Median, ms | Before | Now |
| --- | --- | --- |
| `seal` | 2.2, 2.6 | 2.4, 2.4 |
| `find`, just after 100 new values | 6.0, 6.7 | 26, 22 |

In the first of those runs a search left up to 100 values uncompared, and so paid for them every time. It now compares at more than 10.
Reading the newest value took 0.4 to 148 ms among 300,000. If the mark lies inside a large merged run, a process's first call may have to read that run's values, and can time out meanwhile. That was not tried.

## Tests

`SealModelTest` now saves values late. In `SealFaultsTest`, `aValueThatWasSealedBeforeARestoreAndSavedAfterItIsFoundAtOnce` and `aLateValueIsFoundAmongMoreThanASearchLeavesUncompared`.
