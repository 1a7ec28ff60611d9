# C94: an import holds transactions back while its pipe is quiet
Status: open

## Found by

A model that tested imports, and a model that fixed the log.

## How it showed

Up to about 70,000 transactions that had arrived were not saved until more came or the pipe ended. A single one that was piped to
`varve import --key k -` was saved only when the pipe closed. None had been acknowledged, and none is lost.

## Cause

`ImportEncoder`, `ImportOrder` and `Importer` each filled a batch from an iterator that blocks, and `TransactionFile` read 256 characters past each opening bracket.
`ImportOrder` also reads 65,536 transactions past the first new one, so as to refuse inserted ones before any is saved.

## Fix

`ArrivingItems` reads a pipe on a thread of its own. Once the waits for it add up to 0.2 s it pauses, and each stage goes on with what it has. While no transaction has had a key of its own,
the look ahead does not wait: it asks about the keys of the next 69,632 places, which it knows. `TransactionFile` reads only as far as it must.

**Left: the first new transaction of a pipe that has keys of its own still waits** for the look ahead, unless `--any-order` is given. No design can avoid that and keep the order.
Say that B is saved, and a pipe brings a new A and is quiet. If B comes next, A must be refused with nothing saved. If nothing comes, A should be saved. Until then the two pipes are the same,
and only the sender knows which it is. A transaction out of order stays so for good, while one that waits is not acknowledged, so it waits.

The same doubt holds, far more weakly, of a pipe that has shown no key, since one with a key may follow. That pipe is saved as it arrives. If the key then proves to be saved, the import fails there, which is W124.
Under the same `--key`, the import's mark refuses it before anything is saved.

## Tried and failed

Judged by reading. To go on when nothing has been saved since the input's last saved transaction is sound, but helps no first run and no live database. To trust the mark misses the last seconds of a run that was killed,
and whatever was saved under another name. Java's iterator cannot be watched for pauses, since it is promised to be read on the calling thread.

## Cost

A thread and 4 MiB for a pipe, and up to 18 look-ups of keys at its first pause. The narrower limit above.
A model that tested this fix showed how wide that is. Waits add up, so any sender that is slower than the import counts as pausing: of 2,000 keyless transactions that came one a millisecond before a saved key,
over 1,900 were saved before the import failed, where `5672bfd0` saved none. The fix is kept, since a trickle cannot both be saved as it arrives and be refused whole.
**Also left: a Java import fills its batches before it sends them**, in any order too. It reads the iterator on the thread that sends, and cannot know that the next call of it will block.

## Tests

`FileImportTest.aPipeIsSavedAsItArrives`; in `ImportOrderTest`, `whatHasArrivedIsSavedWhileAPipeIsQuiet` and `aPauseHidesNoInsertion`. `soAreThoseWithKeysOfTheirOwn` and `soAreThoseOfAnIteratorThatBlocks` are expected to fail.
