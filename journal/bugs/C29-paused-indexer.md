# C29: a paused indexer believed that it still indexed

## Found by

A model that tested the log.

## How it showed

After a pause of over 30 s both indexers said that they were active, and the first never took over. In a second form, two stuck indexers replaced each other and never rebuilt a lost run.

## Cause

An indexer learned that it was replaced only from a failed swap, and a stuck one made none. Each term began the five minutes for a segment out of reach anew.

## Fix

A stuck indexer reads the catalog at each beat, and ends its term if the version is not its own. The time for which a segment has been out of reach now outlasts a term.

## Cost

None.

## Tests

`IndexerRaceTest.anIndexerThatWasReplacedWhileItCouldNotFlushStandsByAgain`. The check `paused_indexer_never_stands_by`. The second form has no test.
