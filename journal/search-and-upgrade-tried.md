# Search and the upgrade, tried from the manual

These are trials of 2e92f1d1 by a reader who had not written it. Every node was a process, and all shared three cores, so only the counts mean anything.

## Upgrading

A cluster of 8a3900f3 had 20,000 claims, two relays, two HTTP peers and two embedded ones. It was upgraded in the changelog's order, at about 20 writes a second.
Clients turned to the other peer if a connection failed. Each write and each read of a changing claim was checked against the final database.

| Trial | Seen |
| --- | --- |
| The rolling upgrade | 1,781 writes and 4,340 reads. None failed, was lost or was wrong |
| Then `kill -9` of log members under writes: one, one, two, all, all | Of 5,782 acknowledged writes none was lost, and of 7,437 reads none failed or was wrong. 15 writes got `unknown-outcome`, all without a majority. Power was not cut |
| The old release's checkpoint and backup | `verify` agreed with the checkpoint. The backup was extended, verified and restored |
| Data and a backup of 48d812ae | Both gave the same 150,261 facts as before |
| The relay's copies of segments overwritten, cut short or deleted under it, and overwritten while it was stopped | 700 reads each, all right. It warned of damage and copied again. A first try showed nothing, since every claim fitted in memory: it takes `--cache 2m` |
| A quiet peer, read 50 ms after another's commit | 118 of 120 reads had it. One miss was timed, at 49 ms, which fits the rule that a read waits 30 ms for news |

## Finding

| Trial | Seen |
| --- | --- |
| `db/fulltext` on, off and on for 30,000 changing notes, with the indexer killed | 190 searches at random bases equalled a model's answers, over HTTP and in Python. 97 used the index. `verify` passed |
| 61 odd or bad searches of odd texts | The same with the index and without. Each refusal named its cause. `1250` misses "$1,250.00", and `IŞIK` misses "ışık" |
| Java, and the console in Chromium | Right, now and in the past. But [Find hid a refusal](bugs/W164-find-hides-a-refused-search.md) |
| The command line | [A phrase lost its quotes](bugs/W161-phrase-loses-its-quotes.md) |
| `extract --since last`, over deletions, a rename and three kills | DuckDB's rows equalled Datalog's each time. Only one kill came late enough to leave files |
| The logs | Durations, `traceparent` and slow plans were there, and no argument was in a node's log. A relay logs a slow query that it hands back as failed |

## Other features

| Trial | Seen |
| --- | --- |
| Functions, from 24 threads | 2,000 raises of two claims added up. Of 1,500 payments against limits that span two claims, exactly the 600 that fitted were saved |
| `db/unique` on 100,000 values, while six threads wrote duplicates | Refused five times, naming a pair. Accepted once, and no duplicate got in, across a handover too |
| `factsToMerge` after an import | 800,638, and 0 two seconds later |
| An import during which the writer changed | `verify` passed, but the last line said "3 were saved before" in a new database. The importer cannot tell a lost reply from another run's work, so the manual now says so |
| A backup without its newest manifest | `verify` named it, and the restore reached the last transaction. Without only the copy, `verify` says Sound and does not mention it |
| Peers over relays | Two peers that began on one relay ended on one each. But a peer stayed for 15 s on a relay that was stopped for 12 ms in every 14. Calls already took about 18 ms on those cores, so this needs a quiet machine |
