# W154: a recovered database signs under its parent's identity (open)

Found by a model that read what [W143](W143-signer-that-was-away.md) had left. promises.md stated it as an assumption.

**How it shows.** An auditor keeps the checkpoint at t = 12. Two log members come back on disks that end at 11, `recover` gives up the third, and both indexers lose their disks. The next checkpoint at 12 has the same origin and key, and another root. Exports rest on such checkpoints too.

**Cause.** `recover` always forks the database, but signatures know only of restores (`DatabaseInfo.stored`). So nothing but an indexer's own memory stops the second signature.

**How a restore avoids it.** It makes a new cluster directory, with a new identity and a key for it. `Verifier` holds an ancestor's checkpoint against the log only up to the fork.

**The fix, not built.** Sign under the recovered identity. That is more than a change to `Notary`:

- A key's name is its origin. So `recover` and `rekey` must make a key for the new identity, which must reach every indexer's machine and every auditor.
- `Notary` must refuse a key that is not for the catalog's identity.
- An export's `db` is its checkpoint's origin, so it changes too.
- Databases that 0.4.0 recovered have sound checkpoints under the first identity from after their fork. A restore's rule would call those lost, so a fork must also store which way it was signed. That is a change of format.

**Rejected, by reasoning.** Having `recover` run `rekey`: the two checkpoints would still have one origin, and an indexer on another machine would go on with the old key.

**Until then.** After a `recover`, run `varve verify --checkpoint` with the newest kept checkpoint. It fails if signed transactions were lost.

**Test.** `ForkedCheckpointTest` is expected to fail.
