# C19: with two of five members lost, neither could be replaced

## Found by

A model that tested storage.

## How it showed

`member replace` of either was refused, because the other was down.

## Cause

A change demanded every node of the new list.

## Fix

It demands the nodes that join, and if any other is down, a voting majority of the new list. That is what the newcomers need to meet the restart rule.

## Cost

None.

## Tests

`GroupChangeTest.twoLostMembersOfFiveAreReplacedInTurn`. The check `two_of_five_lost`.
