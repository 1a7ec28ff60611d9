# S101: a kept checkpoint with a changed origin passed unchecked

A lead from a model that tried earlier fixes. The fixer reproduced it with both checkers.

**How it showed.** With one character added to the first line of a kept checkpoint, `varve check` and `check_export.py` exited with 0, and said nothing of its signature. Its size and hash were still held against the export.

**Cause.** A checkpoint whose origin fits no given key was taken for an ancestor's, which the manual allows without that key.

**Fix.** Every checkpoint has a signature line whose name starts its origin, so one without is refused, by `verify` too. If it has one and no key fits, both checkers now say that the signature is not checked, as `verify` did.
Without the key, nothing can tell an ancestor's checkpoint from one whose origin and signature line were both changed.

**Cost.** None. It is not on the path of a read or a commit.

**Tests.** Both of `KeptCheckpointTest`, and the two of `CheckersTest` on a kept checkpoint's origin and signature, failed without the fix.
