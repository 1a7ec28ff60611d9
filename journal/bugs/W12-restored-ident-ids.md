# An entity id that a restore lost reads and changes another entity

## Found by

A model that tested import, backup, restore and the commands.

## How it showed

The parent made 70,000 entities with idents after its backup. In the restored database, one of their ids named another entity.

## Cause

Entities that are created with an ident share one family of a million ids, so a restore can skip only 32,000 to 64,000 of them.

## Fix

Without `db`, an id of that family that had no ident at the first fork is `lost-history`. It looks like any small number, so `NamedIds` finds it by its
place and by the schema: in a read's entity, lookup ref or components, and in a transaction's data. `GivenNumbers` follows a query's calls and rules
from each place that takes an entity. This needs nothing stored, so it covers databases that earlier releases restored.

Only a transaction function knows what its arguments are. That is left, as W84.

## Tried and failed

By reading only: giving such entities ordinary ids in a restored database would keep them apart, but only that family can hold attributes, and an
entity with an ident may become one later.

## Cost

In a restored database, a program that names such an entity by its id must send `db`. Each write without `db` is walked once more on the peer, and
`varve import` reads the schema. Not measured. A query errs towards refusing: a number that equals such an id is taken for it if it meets a value
whose attribute the query leaves open.

## Tests

`RestoredIdentsTest`, `RestoredIdsTest`, `FileImportTest`; the check `restored_ident_ids`.
