# After a recovery, the refused keys of silent keepers were deleted

## Found by

A model that read what the journal admits.

## How it showed

By reading, and then in `RefusalsTest`: a recovery put the list of tables back while their keepers were silent. The tables were deleted when those returned. It was not run on real processes.

## Cause

The writer looked for tables once, among the keepers that answered, and then swept away whatever its list lacked.

## Fix

The list stays incomplete until every keeper has answered. Until then each sweep takes back the whole tables that have appeared, and deletes only tables that this writer has merged away.

## Not chosen

Refusing all keyed writes meanwhile would stop the database after most recoveries, since those follow the loss of a node.

## Cost

An incomplete list has the complement of its count of recoveries, which 0.5.0 takes as a reason to look again. While all copies of a table are silent, its keys are not known to be refused.

## Tests

`RefusalsTest.aRecoveryTakesBackTheTablesOfKeepersThatWereSilent`.
