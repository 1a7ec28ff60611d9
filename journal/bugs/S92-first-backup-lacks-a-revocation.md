# A first backup lacked a revocation that a forged list had dropped

## Found by

A model that read the fix of [S43](S43-committed-forged-access-list.md). The fixer reproduced it with the real commands.

## How it showed

A token was revoked, and an earlier access list was put back. The cluster went on refusing the token. After a backup, and a restore with `--credentials-from` an older copy of the directory, it got 200.

## Cause

A backup of stopped folders read their [memos](../memo.md). One of a running cluster read only the ref.

## Fix

`RunningSource` asks a quorum of the members what they remember, as a storage node does (`Recall`).

## Cost

One call to each member for each version of the list, and one in each shipment to a member that has yet to answer. It is on the path of no read or commit.

## Tests

`ForgedAccessTest.anEarlierListRevivesNoToken`, whose new end failed before the fix.
