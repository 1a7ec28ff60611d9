# An export that is signed as complete leaves out what a forged index hides

## Found by

A model that tried the faults which the journal and the manual admitted.

## How it showed

A run's file of facts was swapped on every keeper. The export lacked a change, and `check` called it complete. `verify` found the swap.

## Cause

The signer proves each fact that it shows against the log, but only the indexes say which transactions to look at. A run's digest covers all its facts, so no part can be checked alone.

## Fix

The indexes are not made provable. The signer gets a second source instead, which storage cannot write.

- `Ledger` lists, for each entity, the transactions that changed it. Each signer makes its own from the log, in sorted pieces of a million entries on its own disk. It hashes what it reads
  into a tree, and answers only if the checkpoint is a prefix of that tree. Otherwise it goes back to the last piece that the log agrees with, which serves for a `recover`, a restore or an old folder.
- `Witness` notes a keyed digest of every history that the export reads from the indexes, by transaction. It adds the histories of the attributes, and holds the schema's names and component flags against them.
- `Exporter` reads every transaction that either names, proves it against the checkpoint, and compares the digests. This replaces the checks that found only added facts.

The ledger depends on no run and no key, so merges, rebuilds and `rekey` do not touch it. Indexing and writes never wait for it.

## Tried and failed

By reading only:

- Reading the whole log for each export takes about an hour at full size.
- Verifying each run once leaves a swap after that unseen, and holds up exports for hours after a large merge.
- A hash in the manifest or the catalog stops this swap, but whoever can write the segments can write those. Signing it needs a new format of runs, and a check of every older one.

## Cost

A signer with no ledger signs no export until it has read the whole log: by arithmetic, an hour or two at 5 billion facts. That size was not run. Every indexer, standby or not, reads the sealed log once more.
An export reads its transactions twice, and one block of each piece for each family. A stretch of the log that is lost or forged stops all of a new signer's exports. One new limit: a million transactions to read.
No stored format or protocol changes, so a checker cannot tell an earlier release's export, which rests on the indexes. Whoever can write the signer's own folder can still mislead it.

## Tests

`ExportTest`: `anExportThatLacksWhatAnIndexHidesIsNotSigned`, `anIndexCannotHideThatAnAttributeHasComponents`, `anIndexCannotHideThatAnAttributeWasRenamed`.
`LedgerTest`. The check `export_from_bad_index`.

## The check had to change

It first relied on two runs from one image giving two segments the same name. That is itself a way to lose data: in [L42](L42-an-old-host-outranked-the-majority.md), a keeper kept the other history's segment as a sound copy.
The two runs begin from the same bytes, and either group may grow afterwards, so only chance can keep their names apart. The first script's control therefore cannot pass on a sound product.

`testing/checks/export_from_bad_index.py` gives the false segment the real one's name and checksums instead. Its steps and its verdict are otherwise the same.
