# S37: the values of a refused transaction were stored in clear, with no end

## Cause

Replies were kept in refs until their room was needed. A ref's earlier values also stay in the log members' journal files.

## Fix

Replies in refs are encrypted, and their keys are in segments that the writer deletes after ten minutes. [The design](../refusals-for-good.md) has the options.

The first upgraded writer moves the old refs' keys to a table, keeps their latest replies for ten more minutes, and empties those refs. It then sets `varve/writer/purge`, at which
each log member begins a new journal file. The older files go once their transactions are sealed and trimmed.

## Cost

The first refusal in each 20 s waits for a segment to be stored, for a second at most. If that fails and the writer is then lost, copies of those requests are refused in other words.
Nothing is erased while no writer runs. Disk images, retired members' folders and `*.given-up` files keep what they had.

## Tests

`FinalRefusalTest.valuesAreErasedAfterTenMinutesHoweverManyCopiesCome`, `OldRefusalsTest`, and `BackupTest.aRestoreKeepsEveryRefusalAndNoneOfItsValues`.
