# A rule for everybody put withheld facts in the warehouse

## Found by

A model that tested the clients and connectors.

## How it showed

While a rule for `*` had `"withheld": true`, the nightly extract held withheld facts. They stayed after the rule had gone.

## Cause

The extract read as an admin, who also has the rules of `*`. No later extract follows a change of the rules.

## Fix

Without `--group`, an extract takes no rule at all.

## Cost

A warehouse that 0.5.0 loaded under such a rule must be loaded afresh.

## Tests

`FilteredExtractTest.aRuleForEverybodyBringsNoWithheldFactIntoTheWarehouse`.
