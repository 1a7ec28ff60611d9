# S51: revoked credentials worked during a restore

**Found by** a model that tested the operator's tools. While `restore` stored segments, an admin whose certificate had been revoked added a token. It outlasted the restore.

**Cause.** `restore` and `create` founded the log group first, and sent the access list last. With `--credentials-from`, the authority vouched for every old certificate in between.

**Fix.** The call that founds a group carries the list, which each founder stores before it votes. `restore` merges the list before it stores anything.

Nodes that have not been founded can know of no revocation, so a revoked admin could found them first. `restore` therefore revokes any token that it finds in the new cluster and that its own directory did not add, and says so.

**Cost.** A token that another copy of the directory adds to a cluster before its restore has ended may have to be added again.

**Test.** `RevocationsTest` kills a restore, and tries each revoked certificate on the nodes that it leaves.
