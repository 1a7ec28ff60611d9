# W246: a pattern with a new name was answered only on Java 25

Found by a model that [compared the answers](../queries-compared.md) of peers on Java 21 and 25.

## How it showed

`\p{IsGaray}` and `\N{GARAY DIGIT ZERO}` matched on Java 25, and were `invalid` on Java 21.

## Cause

The JDK checks a pattern as it was written, before its classes are pinned.

## Fix

Every JDK refuses a name that is newer than Unicode 15.0. The characters themselves still work, and no stored text can cause this refusal.

## Test

`RegexTest.aNameThatOnlySomeJdksKnowIsRefusedByAll`, which failed before.

## Cost

Such a pattern has to give code points.
