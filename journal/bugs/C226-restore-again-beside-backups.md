# C226: an interrupted restore could not be run again beside a continuous backup

**Found by** a model that tested the operator's tools. The second run said that the directory "holds part of another backup".

**Cause.** A restore could open only the newest manifest, which changes every second.

**Fix.** The directory keeps the manifest and the end that a restore began with. A second run reads that catalog, and the log that follows it. Revocations still come from the newest. Going on with a newer catalog would not do: its runs may end before the log that the first run has already begun.

`restore` also prints the new identity before it stops its nodes, since a kill in between left it unsaid.

**Cost.** None.

**Test.** `RevocationsTest`, in which each restore is killed, and the backup grows before the next run.
