# S125: a command waited for a version of the access list that had been skipped

## Found by

A model that tested the fixes of erasure, restores and access, by reading.

## How it showed

The first change after a change of members gets a version of a million or more, and the command waited only for the last version plus one. A node that held a version of an old image would have counted as having confirmed a revocation that it lacked. That case was not run.

## Cause

[The fix of S96](S96-a-lost-version-hides-a-revocation.md) let versions skip, and `AccessSync` still added one.

## Fix

It reads the version from the log group. The other callers that add one to a version swap the catalog, the keepers or the refused keys, which never skip.

## Cost

One more read for each change.

## Tests

`OldDirectoryTest.aChangeAfterANewMemberIsAwaitedByTheVersionThatItGot`.
