# W93: a given value that is passed on served only one of two attribute types

## Found by

A model that fixed W76 and W80, by reading. A model that tested the first fix found a further form (the check passed_on_to_a_pattern).

## How it showed

`"hail"` found a keyword and a string as an argument. If it first came out of a function such as `first`, or out of a rule, it found only one of them.
The test of this fix showed two more routes that gave a value no type at all: a map that a call binds as pairs, and a list inside the last item of a list.

## Cause

A function's result and a rule's answer were plain values, with the one type that was chosen before the run. Each earlier fix made a value given again
in one more kind of place, by looking at the variable. A variable cannot tell which of its values were written, nor how.

## Fix

One rule: **a variable holds a written value if some clause gives it one, and every other clause meets that as it would an argument. Otherwise it holds one
stored or computed value.**

- A written value is *open* if no one type serves all that it meets. Any other is typed and passed on plain, as before, so its queries keep their plans.
- An open value stays a `Given` through `identity`, `first`, `get`, `tuple`, defaults, bindings and rules. So each row knows which of its values were written.
- `TypeGraph.passOn` follows it, and marks the clauses that can bind it (`Givers`). The other clauses with that variable run after them.
- A clause may still run early, if it runs again afterwards: a data pattern that proposes values for a join, or one whose other variable the giver needs.
- Where two rules give one variable, the body runs with each of them first.

One form is refused: a rule that must run before the giver, and reads the variable in two clauses. It cannot be asked without the value.

The first fix is gone, with its guess at variables, its refusal of values that would lose a meaning, and the separate test for a list's columns.

## Tried and failed

- Making the typed value given again (1e063e46). It could not serve rules that give stored values too, and caused C115.
- Only waiting for the givers. The answers were right, but 3 of 147 generated queries multiplied a list with other rows, and two of those timed out.
- The second fix at first let a page stop early on a proposed value, and failed on an argument of nil in a comparison. Both were found by reading, and have tests.

## Cost

An open value in a list or a collection takes about 40 bytes more. More values are open than before: also those that are compared with a second type, or
meet a function's result. A query with a giver keeps its rows to find repeats before it aggregates. A list that is matched with a variable attribute, or in an `or`, now runs first, as an argument does: one such query took 0.19 s in place of 0.01 s.
A body with n rules that give one variable runs n times.
A text such as `"0.10"` that is passed on matched a double by way of a decimal since the first fix. It no longer does, as it never did as an argument.
For times, see C115.

## Tests

`AnyRouteTest` holds random queries, by 15 routes and random plans, against a naive reading of the rule. `GivenValuesTest` has each form.
