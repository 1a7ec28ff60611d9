# An entity id that a restore lost reads and changes another entity
Status: open

## Found by

A model that tested import, backup, restore and the commands.

## How it showed

The parent made 70,000 entities with idents after its backup. In the restored database, one of their ids named another entity.

## Cause

Entities that are created with an ident share one family of a million ids, so a restore can skip only 32,000 to 64,000 of them.

## Fix

None yet. A bare id of that family from after the fork must be `lost-history`. Unlike a transaction's id it looks like any small number, so the check
must know which values are entities: in reads, in a transaction's data by the schema, and in a query by its types. Java's writes then need a way to
give the identity.

## Tried and failed

By reading only: giving such entities ordinary ids in a restored database would keep them apart, but only that family can hold attributes, and an
entity with an ident may become one later.

## Tests

The check `restored_ident_ids` fails.
