# S80: a revoked peer's user could go on reading new facts from the relay's file

## Found by

It was stated in the manual as a limit, and a model that audited the documents listed it as a bug.

## How it showed

With `--cache-group`, a member of the group ran `grep` on the relay's file after a peer had been revoked. It found a fact that was written after the revocation.

## Cause

The group could list the folder and open the file, and the relay kept one file for its whole life.

## Fix

- The group can no longer list the folder. The file's name has 122 random bits, and is told only over a call, so it serves as a key. The relay logs only the folder.
- The relay remembers whom it has told. Once one of those is revoked, it adds no further transaction, empties the file and starts afresh with a new name.
  It checks before each batch, and after the wait for the access list, so no fact from after the revocation gets in.

Passing an open file over a Unix socket was not tried. A peer on Java 21 has no way to receive one.

## Cost

With `--cache-group`, revoking a peer on a relay's machine costs as much as a restart of that relay. A relay without a group is unchanged.

## Left

The relay's own user can read the file, as it can read the relay's credentials and its disk. So can a user who also runs a peer that is not revoked.

## Tests

`RevokedPeerTest.aFileThatARevokedPeerKnowsGetsNoNewerFact` holds the file open, and failed before the fix. On real processes, `grep` as another user found the later fact before the fix and not after it. The other peer moved to the new file.

At first the test held either relay's file, though the peer knew only one. It failed a run of CI, and then 5 of 12 repeats. It now has one relay, and passed 30 of 30.
