# L24: `can-lose` allowed the last sound copy of a segment to be wiped

## Found by

A model that tested the operator's tools gave the lead, and a model that read `Margin` showed it.

## How it showed

Of two keepers, one had damage that no read had met. `can-lose` said that the other might be wiped.

## Cause

It took a keeper's word that a copy was sound, as `member remove` did in L19.

## Fix

Once nothing else stands in the way, each copy that alone would be left is read by its keeper, which also starts its repair.

## Cost

With two keepers, a yes takes a reading of the whole store, and the other keeper must have `segments.check`. With more, nothing changes. Not measured.

## Tests

`RedundancyCheckTest.ofTwoKeepersOneMayGoOnlyOnceTheOtherHasReadItsCopies`.
