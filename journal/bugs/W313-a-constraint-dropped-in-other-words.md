# W313: retracting a constraint in other words dropped nothing

## Found by

A model that tried constraints from the manual. It was never released.

## How it showed

`claim/number` required `claim/status`, which was then renamed. Refusals named the attribute by its new name, and a retraction by that name was saved and left the rule in force.
So was the retraction of a bound of `1.50` as `1.5`, and of a list in another order or without its colons. A `db/cas` of such a bound was a false conflict.

## Cause

A declaration is stored as text or as a name, in the words of whoever sent it. Retractions and swaps compared those words.

## Fix

They now mean each stored declaration that asks for the same thing. A value that could not be declared there is `invalid`.
Storing one spelling would not have done: a rename comes later, and a bound keeps its scale.

## Cost

One look-up of a name for each swap and each retraction of a given value. It was not timed.

## Tests

`DeclaredTest.oneIsDroppedByWhatItAsksHoweverThatIsSpelt`. `constraints_hold.py` now drops bounds and lists by value too.
