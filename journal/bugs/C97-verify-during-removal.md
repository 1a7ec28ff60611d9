# `verify` called a sound database corrupt if a node was removed meanwhile

## Found by

A model that tested the operator's tools.

## How it showed

A storage node was removed while `verify` ran, and it failed as `corrupt`.

## Cause

It lists the nodes once, and one that no longer answers is a problem.

## Fix

If it has found problems and the list of nodes has changed, it fails as `unavailable`, shows them, and asks to be run again.

## Cost

None.

## Tests

`VerifierTest.aNodeThatIsRemovedMeanwhileIsNotCalledDamage`.
