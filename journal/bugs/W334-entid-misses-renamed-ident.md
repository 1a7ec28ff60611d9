# W334: `entid` missed a renamed ident in the past

## Found by

A model that tested Datalog.

## How it showed

A pattern found the claim by the new name, and `entid` found nothing.

## Cause

The input was checked against today's names, and resolved by those of the basis.

## Fix

`entid` resolves an input by the names that checked it. Converting the input would have changed it for `str` and for keywords too.

## Cost

None was seen.

## Tests

A case in `GivenValuesTest`.
