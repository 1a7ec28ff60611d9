# The manual, followed

The manual had just been shortened, and nobody had proofread it. A model that had not read the source followed the users' pages,
with the archive of `bb74b11b` unpacked outside the checkout, on three cores. No read gave a wrong answer.

Ports, folders and host names were adapted, and attributes that an example assumes were defined first. Many pages shared one cluster, and not in the manual's order.
Separate machines were loopback addresses, with a folder for each node. systemd was not run.

The first try started two clusters at once. They starved each other, and the demo and the tutorial were stopped after 150 and 200 s.
Later clusters ran with `-XX:TieredStopAtLevel=1 -XX:+UseSerialGC -XX:-UseTransparentHugePages`, and the tutorial then took 83 s.
So only the page on search ran to its end with the default collector and compiler.

## What was run

| Page | Run | Only read |
| --- | --- | --- |
| Tutorial | Every block | Opening the cluster again |
| Glossary, promises, performance, Datomic | | All |
| Data model | The schema, every type, three kinds of tuple, a refused change of type | Who may change a schema; renaming |
| Transactions | Every block, with the function and an entity predicate; retries; most kinds of conflict | Attribute predicates, unknown outcomes |
| Import | The commands, a second run, a changed file, both pipes, both Java blocks | Crashes, large imports |
| Pull | Each row in EDN and JSON, and each option | Limits. The reverse and recursive rows met no data |
| Queries | Every block, the table of types, cursors, plans | Rules, most functions |
| Search | Every block, most kinds of search, the quoting | Chinese, Japanese and Thai; histories |
| Reports | Every block, CSV's apostrophes | Rows that wait on disk |
| Effective dates | Every block, and all 15 cells of the table, by transaction number | |
| Console | In Chromium: Find, two downloads, a date and a refused one. Every page was opened | Running a list or a query; other spellings of dates |
| Extracts | Every block, in DuckDB; most types; `--group` | Failures, `--decimal` |
| Java | The `pom.xml`, and the peer's blocks on Java 21; the clock on 25; both example programs | Micrometer, a subscription after a fork |
| Python | Installing from a folder and from git; every block, with its output | Failover, HTTPS |
| HTTP | Every call, typed JSON and EDN replies, most statuses | Streams that fail |
| Commands | Every block | `VARVE_TOKEN`, `VARVE_LOG` |
| Audit | Every block, `rekey`, `check_export.py` | Damage, refusals to sign |
| Deployment | The archive, `init`, ten nodes with only their listed files, `create`, an unlisted peer | Containers, sizing |
| Operations | `can-lose`, `recover`, `member add` and `replace`, a rolling upgrade from `8a3900f3` with reads between its steps | Most failures; `member remove`; the two runs of `replace`, since on loopback the first does it all |
| Monitoring | `/health`, that each metric exists, `promtool check config` | Alerts firing, Grafana, slow queries |
| Security | Every block | The lease of tokens |
| Zones | Three members to five, `can-lose --zone`, giving zones to the upgraded cluster | A zone that is down; `up --zones` |
| Sign-in | With a mock provider: `set`, `list`, roles, revoking, readmitting | The console; a provider that is down |
| Rights | Every block and its table, release, opening the database again | Refused writes |
| Backup | A folder, SeaweedFS with encryption, `--follow`, `verify`, `restore`, `--as-of`, naming the database | `Embedded.restore` |
| Disaster recovery | `init --credentials-from`, the restore, an old token, making a salvaged backup | Restoring that one; the times |
| Personal data | The transaction | The rest |
| Limits | Ten refusals: string, keyword, digits, tuple, year, key, reason, range, timeout, and a basis not reached | The rest |
| Edge cases | Refused keys, a lookup ref on a key, `asOf` beyond a Java value, `currentDb` | The rest |
| Upgrading | Dates kept as text, before `tee` was added to step 4 | Old exports, restores and storage nodes |

## What was wrong

| Found | Done |
| --- | --- |
| After `rekey`, the page's `check` calls an earlier, sound export `corrupt`. It passes with the keys swapped | The page says that the signer's key comes first. The command's message does not |
| `init --credentials-from` says to run `create`, where the next step is `restore` | The page says so. The message is unchanged |
| On starved cores, one line about a slow commit had "-487 being prepared" | Nothing |
| The page on functions did not say what to compile against, or where `Db` is | Added |
| The upgrade of dates was to run "until the query finds nothing", which its pipe never showed | It prints each batch |
| A restore of 5 billion facts was put at 9 minutes | [23](object-store-backup.md#a-restore-on-32-cores) |
| All dates after a fork were said to be lost. Those that the restored history covers are not | Corrected |
| A relay's heap was half of the machine on one page, and 15% on another | 15% |
| The changelog upgrades transactors before relays, and the page on operations after | The page defers to the changelog |

Words that were used undefined now have a definition or a link. Repeated and rare details were cut, or moved to the edge cases.

## Files as users save them

The tutorial's three JSON files were written in 99 ways, with other line ends, layouts, names and mistakes. Each went through `varve transact` and
`varve import`, and the claims were read back. The two commands agreed on all of them: 67 gave the expected result, 26 were refused with the
place or the cause, and 6 kept a changed text as it was typed. The schema was already there, so its 25 show only what is accepted.
