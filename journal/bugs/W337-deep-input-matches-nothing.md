# W337: a deep input matched nothing

## Found by

A model that reproduced the journal's admitted faults.

## How it showed

A date's text that lay nine deep found no claim.

## Cause

Past eight levels an input had no type, and was not converted.

## Fix

A collection is refused if the query reads into it past that depth. A recursion may still ask without end.

## Cost

None was seen.

## Tests

A case in `TypeRulesTest`.
