# S55: a replaced key made `check --against` pass a false history

**Found by** a model that tested upgrades and proofs. With the key from before `rekey`, it signed a history that never happened, and gave that as `--against`. `check` printed it as complete.

**Cause.** The first `--key` was required of the older file, and any would do for the one that vouches. Nothing held that file's facts against the transactions that hashes prove.

**Fix.** The first key must have signed the file that vouches, and any may have signed the older. The two files' facts are compared, in both directions.

**Cost.** With `--against` across a `rekey`, the current key now comes first.

**Test.** `StoresTest`, in `replacesTheKey`.
