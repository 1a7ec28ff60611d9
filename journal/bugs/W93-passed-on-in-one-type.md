# W93: a given value that is passed on serves only one of two attribute types
Status: open

## Found by

A model that fixed W76 and W80, by reading.

## How it showed

`"hail"` finds a keyword and a string in the two branches of an `or`, as an argument or straight from a list of tuples. If it first comes out of a
function such as `first`, or out of a rule that reads the list, it finds only the string. It was seen only in a test.

## Cause

A function's result and a rule's answer are plain values, with the one type that was chosen before the run.

## Fix

Partial. Where a call or a rule can only give what the caller wrote, and its variable is matched with several types, the value is given again. The
other clauses with that variable wait for it. If one has to run first, it is joined with the given value afterwards, so nothing need run early.

What is passed on is the typed value. A query is refused if that would miss something that the written one matches, as an entity's id misses the
keyword that named it.

Two forms are left, and still lose rows: a rule that gives stored or computed values too, and a variable that is passed on and matched inside one rule
of which it is a parameter. Both need to know of each row's value where it came from. Until then, bind the value in `:in`.

A model that tested this fix found a third form: a data pattern with a fixed attribute on that variable, in the same body, turns off both the fix and the refusal, as in
`[(first ?p) ?k] [?c :claim/cause ?k] [_ :claim/label ?k]`. The fix also caused C115.

## Cost

Such a call or rule runs before the clauses that share its variable. Not measured.

## Tests

`GivenValuesTest.aValueThatIsPassedOnServesAttributesOfTwoTypes` and the two after it. `aValueThatIsPassedOnAmongStoredOnesServesAttributesOfTwoTypes`
is expected to fail.
