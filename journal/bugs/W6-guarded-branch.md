# W6: a query as of t was answered today and refused later

## Found by

A model that tested queries, pulls and values.

## How it showed

A division by zero in an `or-join` or a rule failed the query on a void claim that the caller's clauses reject, once estimates had changed the plan
(the check guarded_branch).

## Cause

A failed row was tested only against the clauses left in its own body.

## Fix

A failure that its body accepts is passed out as an answer of the rule, with the values bound so far (`Body.Outcome`). Each caller's remaining clauses
then doubt it in turn, and only the query's own end throws it.
If those clauses bind more of the rule's arguments, the rule is asked again with them, so that its own later clauses get their say.

## Cost

A recursive rule holds each distinct failure, at 4 KiB of the query's memory.

## Tests

`AnyOrderTest` and `AnySpellingTest`.
