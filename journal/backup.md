# Backup and restore

## The problem

A backup must cover everything acknowledged, while the indexer replaces and deletes what is being copied, and a
crash must not spoil the backup that was there. A restore loses the transactions after the backup, so it must never
give a second answer to a question that the parent answered. Options without a figure were reasoned about and not built.

## What to copy

| Option | Why not |
| --- | --- |
| The log alone | The smallest, and never copied twice, but a restore must then index everything again before it serves |
| Each node's folder | Three times the bytes, not one moment, and tied to the cluster's shape |
| **A catalog, its segments, and the tail** | Chosen. Segments are immutable and never renamed, so "incremental" is a listing |

The price is that a merge's output is copied again. The tail is sealed into the backup as one more stretch, under epoch
0, which no indexer has. Waiting for a flush would have been simpler, but a dead indexer is when a backup is most wanted.

There is one generation. The database keeps all its history, so an older backup holds nothing that a newer one lacks,
provided that the newer extends it. That is checked: the old backup's tree is used as a checkpoint.

## Collection

Pinning a catalog needs a lease, and a dead backup then holds up deletion or a slow one loses its pin. Instead a backup
that meets a collected segment starts again on the newest catalog and keeps what still counts. It copies the newest first:
those are merged soonest, and the large old ones never. So each round should be shorter than the last; it gives up after 50.
Verify uses the same loop. The simulation runs this with a 2 s grace and a disk 3,000 times slower.

## Crashes

Files first, then the check, then the manifest by rename, then deletion. A test cuts the power every 1.5 ms through
a backup, and each time finds the old backup or the new, whole, and a next run that succeeds.

Every backup rereads all of its files' checksums, which costs local reads in proportion to the database. Without that,
rot in a file that is never copied again would be found at the restore. Only new pieces get the full logical check.

## A log that starts in the middle

A new log group starts at t = 0, and takes only the next transaction. Replaying the whole history through it would take
as long as an import. A new record type would change the journal's format. But a record already names the position that it
follows and the one that it ends at, so the restore appends one that follows 0 and holds only the last sealed transaction,
and trims it away. The unsealed tail is then appended as usual, and the catalog is written last: until then no other node works.

The indexer's epoch carries on in the new catalog, or new jobs would take the names of restored ones.

## Identity

The first model kept one fork. A restore of a restore would have forgotten the grandparent's lost dates, and answered
for them from the state before: another answer than the grandparent gave. The identity now lists every fork.

The restore's last act on the log is a watermark at the present, so no later transaction can fall among the lost dates,
whatever the transactor's clock says. An importing database gets none, or its import could not go on.

The signing key is new too. The two histories diverge, and one key must not sign both.

A restored cluster's bare t past the fork cannot be refused, since it is also a t of the new history. Starting the new
numbers after a gap would break the promise of no gaps, and nobody knows how far the parent got. So `db` carries that.

## Figures

One run of each, on a `varve up` cluster holding 400,001 imported transactions and 8 million facts, on a 32-core
machine that was shared and at a load of about 90. They show the order of size and no more. Each includes the
command's start, and the restore that of three storage nodes.

| | Seconds | Fetched |
| --- | --- | --- |
| First backup | 6.5 | 70 segments, 133 MB |
| Again, with nothing new | 2.7 | Nothing |
| Restore, with its check | 8.0 | |

Nothing larger was tried, nor a restore across real machines: a test takes that path with one storage node on loopback.
