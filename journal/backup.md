# Backup and restore

[Backups in object stores](object-store-backup.md) replaced the single manifest and the full reread that are described here.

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

## A number past the fork

I first held that a bare t past the fork cannot be refused, since it is also a t of the new history, and left it to callers to send
`db`. That was wrong. Trying a restore as a user would showed an audit's saved number reading another history without a word, and a
subscription that resumed as the manual said skipping the new database's first transactions.

| Option | Verdict |
| --- | --- |
| Start the new numbers after a gap | Breaks the promise of no gaps, and nobody knows how far the parent got |
| Fill the gap with empty transactions | A lost number would then read a state without its transaction, in silence |
| Trust a number that this connection has itself handed out | A `long` does not say where it came from. The stored 105 and the new 105 are equal |
| Refuse every bare number past the fork | Chosen. A program that keeps bare numbers fails loudly after a restore, and not before |

The price is that such programs, read-your-write among them, stop after a restore until they send `db`. So an operator may give the
parent's last number, above which there is no doubt. It is a ref of its own and not a field of the fork, because peers of 0.2.0 decode
the fork. A peer fetches it only when a number is in doubt. A backup does not carry it, so a second restore has to be told again.

Numbers hid in more places than the basis: `since`, a history's `from`, cursors, exports, `db/unchangedSince` and the console's links.
One class, `Numbering`, checks them all. A `from` of the fork plus one is allowed, since that reader has seen nothing that was lost.

## An entity id past the fork

Ids had the same flaw, and 0.3.0 left it: a kept id of a lost claim read, or changed, another claim. Refusing bare ids would stop every program
that uses an id it has just read. So a restored database does not give those ids again. The options were compared by reasoning:

| For | Option | |
| --- | --- | --- |
| New families | A fixed range for each generation | Two restores of one backup would share it, and that is what an operator does after a failed first try |
| | A range by the time of the restore | 32 bits allow about one family a second |
| | **Skip 1/64 of what is left, and up to as much again at random** | Never runs out. The first skip is five times the families of 5 billion facts |
| New members of an old family | Skip members | The writer's present is an array by member, so it would give up on every claim that was open |
| | Start a family for each | A claim would scatter without bound |
| | **One annex for each old family, found by arithmetic** | A claim is then two ranges, and nothing is stored for it |

Two restores of one backup are kept apart only by chance: an id of one names something in the other with a probability of about the number of families that the other has made, over 67 million.
For idents it is their number over 32,000.

A restore of a restored database first had the same odds against its own parent, since the log shows a range only once it is used, and most databases make no ident for months. A backup
does not hold the parent's draw, so a restore now counts from the highest that each earlier one could have drawn.

A parent that makes more than the skip after its backup still overlaps. A restore cannot see that, since the parent may be gone, and no skip is enough, since the parent may use every id.
To refuse it, the writer would have to know of its last backup and stop creating entities, which was not built.

The writer's next family had to start at the new range, and not only its allocator. A draft is moved by the difference between the next family that it saw and the true one, so each
draft in flight would have made the jump again. The relay's table of spans was sized by the last family, and is now sized by their count.

A transaction's entity is its number, so it is refused as a number is.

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
