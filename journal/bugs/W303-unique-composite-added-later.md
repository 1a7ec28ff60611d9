# W303: a unique composite skipped older entities

## Found by

A model that tried the manual's excuses (the check unique_composite_added_later).

## How it showed

A constraint on payer and cheque was accepted on existing payments. An older cheque was then paid a second time.

## Cause

Uniqueness is checked among a composite's own facts, and an older entity has none until one of its sources is asserted again.

## Fix

`db/unique` on a composite is refused while any entity has a source and lacks the composite. `varve fill` gives it to them, and `varve verify` reports a database that was let through before.

`Coverage` surveys the attributes ahead of the serial stage, and that stage decides from memory:

| The survey found | It stands if |
| --- | --- |
| An entity that lacks it | That entity's family has not changed since. If it has, the next survey looks at that entity first, so a long search is not made twice |
| None, and the composite exists | Always, since each write of a source derives the composite |
| None, and the composite is new | No source has been written since |

Ways that were considered and not built:

- **Deriving every composite in the schema's own transaction.** That fails past a million facts, and holds up all writes below that.
- **Filling by asserting the value that was read.** A write between the read and the fill would be undone. The fill swaps each value for itself, and a swap that fails shows that another write has derived the composite.
- **Filling over HTTP.** A withheld source is hidden even from an admin, so the fill would miss an entity that the writer counts.
- **The check inside `Verifier`.** Backups and restores run that, and would have refused a database that is not damaged.

## Other constraints

Making an attribute unique or single-valued already reads all its values. A spec is checked only for an entity that asks for it.
`db.attr/preds` does not look at values that are already there, as the manual says. It stays so: it is a test of each write, and no later write passes it because of an older value, as the second cheque did here.

## Cost

Making a composite unique reads its sources once. `verify` reads those of each unique composite, and holds the unindexed log in memory, as an extract does.
The manual's steps for effective dates kept as text now add `db/unique` last.

## Tests

`UniqueCompositeTest`, `FillTest`, and `FillCommandTest` on a backup in which 0.6.0 paid a cheque twice.
