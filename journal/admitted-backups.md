# What the manual admitted of backups, access and proofs

A model listed the shortfalls that the manual of 0.5.0 stated, and that were no known issue. This is what became of each.

| Row | Shortfall | Outcome |
| --- | --- | --- |
| D2 | A backup without its newest manifests restores too early | Fixed: [L37](bugs/L37-restore-ends-early.md). A store that is put back whole is, byte for byte, a sound earlier backup, so only something outside it can tell. `verify --checkpoint` does |
| A7 | `check` calls a sound export corrupt after a `rekey` | Fixed: [W211](bugs/W211-sound-export-called-corrupt.md) |
| G3 | A forged token works | Fixed: [S43](bugs/S43-committed-forged-access-list.md). Rewriting a minority of the members' disks undoes no revocation, but for [S93](bugs/S93-only-witness-of-a-revocation-is-away.md). [The memo](memo.md) has the limits |
| G6, A11 | The log of reads fails open, and misses some | Fixed: [S72](bugs/S72-log-of-reads.md) |
| G8 | A mistyped name or a wrong clock lets somebody in | The clocks are fixed: [S70](bugs/S70-people-who-stay-in.md). A mistyped name cannot be told from that of somebody who has never called, so it gets only a warning |
| G11 | `--credentials-from` brings back what was revoked after both the backup and the copy | No fix exists. The restore is given the same bytes whether or not that revocation was made. Leaving the option out is safe |
| G13 | Certificates and their revocation list never expire | Not fixed. A client that never fetches the list can learn of a revocation only by an expiry. That takes a trusted clock and an authority that signs all the time, where today its key can stay offline. Nodes and Java applications follow the cluster's list, and are not affected |
| G13 | An export of 0.4.0 looks like today's | No fix exists for those that have been signed. For new ones, `rekey` after the upgrade does what a new format would, since `check` passes only what the current key signed, and it breaks no auditor's checker |
| H14 | `can-lose` gives up the only indexer that can sign exports | Fixed. `SignerCheck` asks the others' ledgers to catch up, as an export would. See `LedgerTest.theOnlyIndexerThatHasReadTheLogMustStay` |
| H14 | After a recovery, nothing is signed while a listed indexer is silent | No safe fix exists. The silent one may be all that knows of a checkpoint which the log has lost, and signing then contradicts it: [W143](bugs/W143-signer-that-was-away.md) |
| B6 | A backup rereads 32 pieces at random, so damage can go unseen | Fixed. The manifest has a cursor, so each of n pieces is reread within n/32 runs. See `BackupStoreTest.successiveBackupsRereadEveryPieceInTurn` |
| B6 | On crowded cores a continuous backup falls behind | Not tried again. It cannot ship without a core, and its lag and health say so, now also with [a slow clock](bugs/C266-slow-clock-hid-the-lag.md) |

## Leads that got no number

- An interrupted backup of 0.5.0 can look like one with a gap, since it copied the newest log first. Nothing in the store tells that from a loss. `--as-of` or the next backup gets past it. This rests on reading.
- `credentials --replace` ends as `unavailable` while a peer that was revoked earlier still runs on loopback. That is as the manual says: the peer cannot hear of the change, and the command names it.
- A provider that 0.5.0 set has all its groups again once a second one is revoked. That is the rule for a sole provider, and what the command prints. The manual's sentence was loose.
- An interrupted `restore --credentials-from` that is run again without the option keeps the old authority. A rerun finishes the first run, and says that the credentials were kept. This rests on reading.
- A backup that reaches only a stale member cannot count as caught up, whatever the clocks say. Every shipment first reads refs from a quorum, and fails without one. This rests on reading.
- After two forks, the refusal of `export --since` names the earliest. The refusal is right and its words are true. A checkpoint's root does not tell which fork lost it. This rests on reading.

## Leads that are still open

There was no time to reproduce or fix these, and no test pins them.

- The memo holds no replaced certificates or providers' names, so a salvage with no journal loses them.
- `RestorePoint.parent` looks at the next transaction's date, which a damaged backup's sound part may lack. C300 may then come back.
