# Parquet extracts

Actuaries work in SQL. The only table that could be taken out was a query's CSV, whose apostrophes once stopped DuckDB from loading it. A feed
from `/v1/log` worked, but left the user to rebuild rows. The options below were reasoned, and only the chosen ones built.

## The library

Apache's `parquet-hadoop` is the format's own. Its column writers and `ParquetFileWriter` run without Hadoop, given a compressor, which is ten lines over the
Zstandard that Varve already has. It adds about 9 MB to the command's jar, and nothing to the peer's. DuckDB as the writer would add 83 MB of native code.

## Where it reads

It reads storage as a backup does, at a bounded rate, so no relay or peer does any of the work. Over HTTP a peer would have had to print every fact.

It scans EAVT. AEVT could skip retired facts, but holds long texts only as pointers into EAVT, and notes are half of an extract's bytes.

## Exactly once

A file with the last `t` beside the data would take two steps to publish, and a kill could fall between them. So the position is the newest
extract itself, and one rename adds it. A reader's `books/*/claim/*.parquet` must not match unfinished files, so those lie a level deeper and get their
extension last. Only a pattern with `**` could see them, between those last renames.

A killed extract starts again from nothing. At 5 billion facts that may cost an hour, and resuming by ranges would be the cure.

In a side table, changes could be single values added and removed. Writing the entity's whole list instead gives one rule for every table, and loading an extract twice in a row
changes nothing. The price is that a list of a million values is written again whenever it changes.

## Decimals

An attribute declares no scale. Finding it from the data looked friendlier. But the first amount with three places would then widen the column
in one night's files, and a warehouse's `INSERT` would round it without a word. So the type is fixed at 38 digits with 9 places, and a number that does
not fit stops the extract.

## Speed

The aim is 5 million facts a second on eight cores, or 625,000 for each. All runs had three cores of a crowded machine, shared with the storage nodes, and `--rate 1000`.

| Facts written | Processor seconds | Of which compiling | Facts a processor second |
| --- | --- | --- | --- |
| 9.2 million | 37.6, 20.9 | 6.4 in the second | 0.25 and 0.44 million |
| 37.0 million | 59.4, 36.2, 36.1 | 11.8, 7.1, 8.0 | 0.62, 1.02 and 1.02 million |
| 3.5 million, as changes in that store | 37.0 | 12.9 | 0.10 million |

In a profile, Parquet's encoding took 48% and the scan 35%, and no method over 4% by itself. The worst gap was balance. Estimates take every family for
equal, so a third of the ranges held only small families and ended at once, and the few that were left could not have kept eight threads busy.

| Ranges for each thread | Files of notes, and the largest one's share | Seconds, run alternately | Processor seconds |
| --- | --- | --- | --- |
| 4 | 13, 10.6% | 25.3, 15.3, 17.3 | 50.6, 34.1, 38.6 |
| 16 (chosen) | 27, 4.7% | 31.8, 16.1, 15.6 | 59.4, 36.2, 36.1 |

On three cores that gained nothing that the noise lets one see. Eight cores were not tried.

Changes cost ten times as much for each fact. They scan every run that overlaps the period, and then fetch each changed family whole.

A whole extract of 35 million facts also ran in a heap of 512 MiB, on one thread, in 31 s. With the changes after it, DuckDB's count and sum of 1.2 million
payments by line of business equalled Datalog's to the cent.
