# W335: a rule on `$then` read today's facts

## Found by

A model that tested Datalog.

## How it showed

A net reserve was today's reserve less the old deductible.

## Cause

A pattern's `$` was the query's source, and a call's was the rule's.

## Fix

Both are the rule's.

## Cost

A rule on another source can no longer reach the query's own by `$`. Pass that under another name.

## Tests

Cases in `TypeRulesTest`.
