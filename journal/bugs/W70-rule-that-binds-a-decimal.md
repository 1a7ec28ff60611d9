# W70: an `or` or a rule that binds a decimal was joined by a cross product

## Found by

A model that tested the fixes of queries.

## How it showed

Bills were matched with 30,000 payments by an amount that an `or` bound. 27db993 sought each amount in the index. Now every payment was scanned for
each bill, and the query timed out.

## Cause

Since the fix of W5, a rule waited for every other clause that could bind one of its decimals. Otherwise its spelling, 1.50 for 1.5, showed only
if it ran first.

## Fix

If a data pattern beside the rule has the variable, and no function in the rule makes a value from it, the rule runs at any time. It gives the
decimal in its coarsest spelling, which the pattern then replaces. So every order still gives the spelling of the body's own patterns.

## Cost

A rule that makes another value from such a decimal still waits for the patterns, even if it could bind the decimal itself. So do two rules that
share a decimal which no pattern has. Not measured.

## Tests

`TypedBodiesTest.aDecimalThatAnOrBindsIsLookedUpInTheIndex`. `AnyOrderTest` has three more spellings.
