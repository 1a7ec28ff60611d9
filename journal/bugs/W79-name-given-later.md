# W79: an answer as of t changed once a name in the query was given

## Found by

A model that tested the core.

## How it showed

A total as of 2 was 1230, and 1200 after some entity was given the ident that the query had as a default, handed on in a branch, or matched with any
attribute's values (the check name_given_later).

## Cause

Since W31 a query reads idents in today's schema, which is safe only where an unknown one is an error. `Typing` and `Probe` swallowed that error where
the value might be something else. The guard of W33 covered only a constant keyword.

## Fix

Wherever a misfit is passed over, only the names of the basis count (`Names.knownThen`), for idents and for the attributes of lookup refs. Today's
names are tried only when the query would otherwise fail. That replaces the guard.

A pattern whose attribute comes from the database now passes over a value that does not fit, as it did under the plan that tries every attribute.

## Cost

In those places, an ident's later name no longer reads the past.

## Tests

`GivenValuesTest.anAnswerStaysWhenANameInItIsGiven`, of which six cases failed.
