# W154: a recovered database signs under its parent's identity

Found by a model that read what [W143](W143-signer-that-was-away.md) had left. promises.md stated it as an assumption.

**How it shows.** An auditor keeps the checkpoint at t = 12. Two log members come back on disks that end at 11, `recover` gives up the third, and both indexers lose their disks. The next checkpoint at 12 has the same origin and key, and another root. Exports rest on such checkpoints too.

**Cause.** `recover` always forks the database, but signatures know only of restores (`DatabaseInfo.stored`). So nothing but an indexer's own memory stops the second signature.

**How a restore avoids it.** It makes a new cluster directory, with a new identity and a key for it. `Verifier` holds an ancestor's checkpoint against the log only up to the fork.

**Fix.** The origin is now `varve/STORED/RECOVERED`: the key's name, and then the identity in the catalog. A signed note's key need not be named for its origin, so the key stays, and nothing has to reach indexers or auditors. An export's `db` is the recovered identity.

Databases that 0.4.0 recovered have sound checkpoints under the bare name from after their fork. So `Verifier` holds a checkpoint with the bare name against the whole log, as before. Only the longer origins are cut off at a recovery. No stored format changes.

**A wrong guess.** The first sketch gave the recovered database a key of its own, as a restore does. That needed the key to travel, and each fork to store how it had been signed.

**Rejected, by reasoning.** Having `recover` run `rekey`: the two checkpoints would still have one origin, and an indexer on another machine would go on with the old key.

**Cost.** One more read of the catalog for each batch of signatures. An older `varve check` refuses the new checkpoints of a recovered database, as of another log.

**Missed at first.** `check_export.py` still wanted the origin to equal the key's name, so it refused every export of a recovered database.

**Limit.** An indexer that still runs 0.4.0 signs under the bare name until it is upgraded.

**Test.** `ForkedCheckpointTest`, which failed before.
