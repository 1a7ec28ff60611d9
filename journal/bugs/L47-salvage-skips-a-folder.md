# L47: `--salvage` ignored the folder of a node that the cluster file did not list

**Found by** a model that read the code. A test on real processes then showed it.

**Cause.** The folders were taken from `cluster.json`. The copy of the directory that is kept for a disaster may be older than a node.

**Fix.** It opens every storage folder there. It keeps those that the log group or the keeper list names, and says which it leaves out. Taking them all could have followed sealed log that a recovery had lost.

**Cost.** None.

**Test.** `OldDirectoryTest.aSalvageTakesTheFolderOfALaterNode`.
