# Moving a database with no loss

A move is `down`, `backup` and `restore`. Each could succeed while the old cluster had writes that the new one lacked: [L63](bugs/L63-a-second-try-ended-with-the-first.md), [L64](bugs/L64-down-left-services-running.md) and [L65](bugs/L65-the-old-cluster-started-again.md).
No step compared what it made with its source. The downtime's dates were lost too, since `restore` could not know that nothing had happened in them.

## Keeping the old cluster stopped

The same `restore --credentials-from` serves a disaster, a drill beside production and a move. So the operator has to say which it is. These were weighed by reasoning.

| Option | Verdict |
| --- | --- |
| `restore` retires the old directory, or refuses while it answers | A drill would stop production, or be refused |
| Rename the old directory at the end | A reboot between the backup and the rename starts the old cluster, and every command still succeeds |
| Rename it before the backup | That gap closes. But a script's `varve up --dir D` then makes an empty database on the old ports, which takes the writes of `varve transact --dir D` |
| A file `retired`, made first, beside which no node starts | Chosen. It holds for services too, and tells `backup` and `restore` that they must have evidence |

## Comparing

`OldCluster` reads the old directory's storage folders before the restore, and again when the new database's first date is known.

| The old directory | `restore` without `--as-of` |
| --- | --- |
| Is retired | Refuses unless it is stopped, its folders are whole, and they end with the backup: the same era, t and root, and no later date |
| Has whole, stopped folders with a later era or t | Refuses, and offers `--as-of` |
| Runs, or has folders that are not whole | Goes on, and says that writes may be missing |
| Has no folders | Goes on, as after a disaster |

If the folders end with the backup at the second look, the old cluster took no write in the downtime, and the fork loses no date. That needs the directory to be retired, since a cluster may have gone on without its copy ([W371](bugs/W371-an-old-copy-vouched-for-lost-dates.md)).
The folders also have the cluster's list of tokens. A step of `token sync` would do as well, but fails when a move is run again from the top.

**Limit.** Across machines the operator copies the folders. One that was copied before its node stopped looks like one that was copied after.

## A second try

A restore that is run again could refuse a backup that has grown. But one that runs beside a continuous backup could then never be finished, which `restore_again_beside_backups.py` demands. So it goes on to the new end, and refuses only where it cannot.

## Test

`move_cut_at_every_step.py` runs the manual's steps under writes, kills each command, calls the move off, and starts again with one member on an old disk.
