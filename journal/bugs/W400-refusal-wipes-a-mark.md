# W400: a later refusal wiped the mark that shuts a key out

## Found by

A model that tested the fixes of the clients, by reading.

## How it showed

After a run had shut `NAME` out, a Java call with that key was refused. A lone transaction of `varve transact --key NAME` was then sent anew, though the other run was saving it as `NAME/1`.

## Cause

Since [W318](W318-saved-after-a-java-conflict.md), each refusal takes the next attempt, and the mark was one exact number.

## Fix

The thousand attempts after a mark count as the mark.

## Cost

An attempt that is taken from a clock passes for a mark once in a million, and the run then names a key to give.

## Tests

`RunKeysTest`.
