# C238: a relay whose disk had turned read-only could not start

Found by a model that [read the code behind the promises](../record-e433ccbf.md).

**Cause.** Every node took the lock of its folder first, and ended if it could not.

**Fix.** A relay or a transactor keeps only caches there, so it goes without a folder that it cannot open, and logs that. A folder that another process has locked still ends it.

**Cost.** It uses the mended disk only after a restart.

**Test.** `testing/checks/relay_on_read_only_disk.py`.
