# C44. After the signing key was lost, `rekey` did not bring checkpoints back

**Found by** a model that tested the operator's tools.

**How it showed.** Indexers that had started while `checkpoint.key` was missing answered "is not serving notary.sign" until they restarted. With a damaged file they did not start at all.

**Cause.** A node started its notary only if the file was there, and the notary read the key as it started.

**Fix.** The notary always starts, in a cluster and embedded, and reads the key only to sign. A refusal names the file.

**Cost.** None.

**Tests.** `SigningKeyTest`, on an embedded database. The check is `rekey_after_loss`.
