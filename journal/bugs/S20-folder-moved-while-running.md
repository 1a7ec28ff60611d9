# S20. After a running cluster's folder was moved, its members voted as an empty database

**Found by** a model that tested the operator's tools.

**How it showed.** Each storage node made its folder again and voted at t = 0, in good health. Writes stopped, and `token revoke` reported a revocation that no node took up.

**Cause.** A missing folder read as empty and was made again. Members that all began empty took themselves for founders, so the access list started again at version 1.

**Fix.** A folder that is in use is never made again, and cannot be listed once it is gone, so the member stands aside and fails its health. A process that has voted and then finds its log empty records that as a loss, and founds nothing. With no quorum, `token revoke` fails.

**Cost.** A node whose whole folder is removed under it needs that folder back, or a restart. The manual now says to stop the nodes before a move.

**Tests.** `DirectoryLockTest.aFolderThatIsMovedIsNeitherEmptyNorMadeAgain`, `DiskTest.membersWhoseFilesAreAllRemovedFoundNoNewDatabase`; the check `folder_moved_while_running`.
