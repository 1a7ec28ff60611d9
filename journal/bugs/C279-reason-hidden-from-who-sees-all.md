# C279: an admin who saw withheld facts was not told why a write failed

## Found by

A model that tested functions and rights on a cluster saw it once. The test below repeated it.

## How it showed

A change of cardinality that the data did not allow was `forbidden`, "since it involves hidden values". So was any conflict beside a changed composite of an entity with a withheld fact.

## Cause

Both checks asked whether anything was withheld, and not whether it was withheld from the sender.

## Fix

They ask that.

## Cost

None.

## Tests

`PolicyTest.whoeverSeesWhatIsWithheldHearsTheReasonForARefusal`.
