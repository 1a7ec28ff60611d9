# W299: a given name equalled the transaction whose t is its id

Found by a model that tested the fix of [W290](W290-t-in-a-set-of-tuples.md).

## How it showed

If `:stage/new` is entity N, `[?c :c/n ?n ?tx] [(= ?tx ?x)]` with that name gave the rows of transaction N. So did `contains?`, `get` and `=` of tuples, in 0.5.0 too.
The fix of W290 added one shape: a given tuple that is looked for in a built list.

## Cause

The name was turned into its id, and that id was then read as a t.

## Fix

Each comparison already has its input as it was written. An id is now read as a t only if it was not written as a name.
A tuple that is built with stored values has no written form. If a constant or an argument with a name fills its slot, `contains?` and `get` do not read that slot as a t, as in 0.5.0.

## What stayed open then

A name that the query puts into a tuple or a list beside stored values is an id from there on. It equals that transaction in `=` of two built tuples and as a member of a built list.
By reading, so does one that a list of tuples gives to such a tuple in `contains?` or `get`. Also by reading, a stored t is missed in a built list of tuples if another member has a given name in that slot.
A name that is the default of `get-else` is refused beside that transaction.
A fix needs the written form to pass through such a `tuple` or `list`. That is no small change, and was not tried.

## Test

Eighteen cases of `TransactionOrIdTest.eachHasItsAnswerOrNamesTheRemedy` were seen to fail before the fix. `aNameBuiltInWithStoredValuesIsNoT` is expected to fail.

## Cost

It is on the path of a read. A row that holds a transaction against a collection takes one more pass over it, and a sort of it if it has names.

## How it ended

All of the above describes 0.6.0 and its tests. [An entity is now a type of its own](../entity-type.md). An input is converted once, from its written form, also inside a built tuple. Only a number is read as a t, and an ident that is no transaction is `invalid` there.

`TypeRulesTest` has the cases, under "a name is no number".
