# Backups in object stores, continuously

## The problem

A backup went only to a folder, held only its newest moment, and reread all of itself on every run. A restore replaced every credential.
The aim is to lose at most 5 s with a whole region. Options without a figure were reasoned about and not built.

## One writer, with no lock

A bucket has no lock and no rename. Of the conditional writes, only put-if-absent behaved alike in MinIO and SeaweedFS.

| Option | Verdict |
| --- | --- |
| Replace one manifest with `If-Match` | One of those servers lets it succeed on a missing key |
| An epoch file, and manifests named by epoch | A stalled writer's late manifest is the newest until its successor publishes, and may name pieces that the successor has deleted |
| **One numbered chain, where a new writer repeats the newest manifest** | Chosen. That takes the number which the old writer needs next |

Old manifests are deleted, so a writer that stalled for long finds its number free again. It therefore lists the manifests after each put.
Each new writer also puts its first manifest twice, and refuses a server that accepts both. A folder keeps its lock, and needs neither.

A stalled writer can also wake in the middle of deleting. Putting the epoch in each piece's name would make that safe, but an interrupted first backup could then not be continued.
Instead it lists the pieces, reads the catalog from a quorum, and confirms that it is still the writer, in that order. A job that has left the catalog never returns to it.

## What a running restore needs

| Option | Verdict |
| --- | --- |
| A restore writes a pin | It needs the right to write, and a dead restore needs a lease |
| A restore starts again on a newer manifest | It would check a large run again after each merge |
| **Keep dropped pieces for six hours** | Chosen. That is twelve times the aim for a restore |

The price is space: six hours of merged-away runs, and for a nightly backup those of the night before. A manifest that a later one only adds to is deleted at once, so following does not pile them up.

## Following

Copying a large merge can take an hour, and the log cannot wait for it. So one task seals the newest log every 2 s, and another moves the backup to a new catalog.
They take turns only to publish. The second seals the log after its catalog anew, which costs a little upload and spares cutting a stretch in two.
Each shipment rereads the last transaction that the backup has, so another history is never appended to it.

Each run of a backup rereads 32 old pieces at random, where it read all. A cursor would cover them sooner, but needs state. `verify --backup` still reads everything.

Pieces are fetched whole and kept in a small cache. A range costs as much as a few megabytes do, and whole files let encryption be a wrapper around the store.
That wrapper is one call to the JDK's AES-GCM. Tink would add key rotation, and three more libraries.

## An earlier moment

The backup holds all history, so no older manifest is needed. A restore keeps the runs that end in time, and appends the rest of the log for the new indexer.
Cutting the spanning run in the restore itself would spare the log group that backlog. It was not built.
The ids to skip still come from the whole backup, since applications have seen the later ones.

## Figures

