# W29: a payment was filed under two invented claims

## Found by

A model that tested the meaning of transactions and queries.

## How it showed

`"claim/_payments": ["claim/number", "C-1"]` made two new parents once the attribute was no longer unique, or if it was mistyped.

## Cause

The pair was read as a list of two tempids. The reverse key made them subjects, so the guard against tempids with no facts passed.

## Fix

Under a reverse key, a pair that starts with any attribute is a lookup ref. A fact from a reverse key does not count as a tempid's own, which catches a mistyped attribute. Under a forward key, an attribute beside a number is a lookup ref too, since the number could pass for an id.

## Cost

A named parent with no other fact is now `invalid`. Speed was not measured.

## Tests

`BadInputTest.aLookupRefThatCannotBeOneInventsNoParents`. The check `reverse_lookup_ref`.
