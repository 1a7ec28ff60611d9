# S25: `varve up` made nodes' folders that anybody could enter

## Found by

A model that tested the operator's tools.

## How it showed

D/NAME had the mode 0755, though deployment.md says that only the owner may enter. The log and the segments were in closed folders of their own, but a transactor's `present` was not.

## Cause

A node closes its folder only when it makes it. `LocalNodes` made it first, with the default mode.

## Fix

It makes the folder with 0700.

## Cost

Folders that exist keep their mode, which an operator may have chosen. The changelog has the step.

## Tests

`CommandsTest.theDemoRunsTwiceAndStartsNothingNew`.
