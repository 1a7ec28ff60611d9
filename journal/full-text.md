# Full-text search

## The problem

A word in a million notes took 2 to 5 s by substring, against 1 ms in PostgreSQL, and `db/fulltext` did nothing. The aim was 2 ms for a rare word,
as of any basis, with past answers that never change, and with 0.4.0's nodes still running beside the new ones.

## Decisions

Only the options with numbers were built. The rest were judged on paper.

| Question | Chosen | Passed over, and why |
| --- | --- | --- |
| The clause | The parser makes a data pattern and a pure predicate. The index is one more hint to the pattern | A function that returns rows. It would need its own typing, history and rights, and could not start from a known entity |
| Unicode | ICU4J 78.1, pinned by a digest of every character. It adds 3 MB to the peer's jar once the locales are left out | The JDK, whose tables differ between a peer on 21 and an indexer on 25. Lucene, whose case folding asks the JDK, as far as I recall |
| Folding | Each character by itself | Normalizing the whole text, which reorders marks, and which no test of single characters could pin |
| Several words | All must match | Datomic's "any", which is of little use without ranking |
| Where the index lies | In the filters' section, under keys that no older reader asks for | A new section and manifest version, which old peers would refuse |
| What a posting has | An entity | Its t and positions. The text is fetched and tested anyway |
| Large runs | Partitions of 64 MiB of heap or a million texts, each inverted in memory. A merge tokenizes again | One sorted list for each run. It needs a spill for a backfill, and a second way of writing for merges |
| Who knows the flag | The indexer alone, from the facts that it meets | The schema. Stored manifests leave `db/fulltext` out of it, and `verify` checks that they do |

A reader never looks at the flag. It asks each run's directory, and scans the runs that lack the index. So a missing index costs time and never rows.

## Searches

`testing/bench/search.py`, with six nodes, the Python client and PostgreSQL 15 all on three cores of a crowded machine. Notes have 26 words on average, by Zipf's law.
Each answer was compared with PostgreSQL's. Varve is timed over HTTP through its relay, and PostgreSQL by psql. These are the medians of three alternate rounds, in ms.
Varve's first round starts with cold caches and code.

| Search | Rows | Varve, a million notes | PostgreSQL | Rows | Varve, 100,000 notes | PostgreSQL |
| --- | --- | --- | --- | --- | --- | --- |
| A rare word | 10 | 3.43, 1.79, 1.13 | 0.26, 0.21, 0.25 | 10 | 4.10, 0.94, 0.87 | 0.21, 0.16, 0.17 |
| A rare prefix | 10 | 2.15, 1.19, 1.31 | 0.26, 0.35, 0.33 | 10 | 1.66, 0.88, 0.87 | 0.18, 0.17, 0.21 |
| A rare word and the commonest | 9 | 1.96, 1.09, 1.43 | 0.52, 0.63, 0.51 | 9 | 1.40, 0.90, 0.84 | 0.41, 0.31, 0.33 |
| Two words, each in 1 to 2% | 238 | 8.53, 6.47, 5.21 | 3.24, 2.47, 2.39 | 25 | 4.09, 1.41, 1.09 | 0.30, 0.49, 0.36 |
| A phrase of those | 9 | 6.91, 7.25, 3.26 | 2.84, 3.55, 2.09 | 1 | 1.75, 1.24, 0.92 | 0.42, 0.36, 0.40 |
| A word in 0.1% | 1,000 | 21.33, 11.62, 9.98 | 7.59, 6.31, 4.32 | 100 | 5.11, 1.68, 1.71 | 0.50, 0.38, 0.39 |

The aim is met at the median once warm, and PostgreSQL is still four times as fast or more. The p99 of a rare word in a million was 33, 8.8 and 5.6 ms.
Without the index, the same search took 9 to 11 s on a cold peer.

## Costs

| | Without | With |
| --- | --- | --- |
| Segments of a million notes, with the sealed log | 158 MB | 194 MB. PostgreSQL's GIN alone took 100 MB |
| Importing 300,000 notes, alternately | 12.7, 13.9, 16.2 s | 13.0, 15.7, 17.9 s |
| The indexers' processor time for that, which is one flush | 16.3, 16.4, 18.3 s | 16.9, 17.8, 20.2 s |
| Importing a million, once each, half an hour apart | 44 s | 57 s |
| `verify` of a million, with the first inverter | 22 s | 46 s |

Turning it on for a million notes took 45 s, beside searches that scanned all the while and gave the same rows.

## Wrong guesses

- **Inverting would cost 3 µs a note.** A map from each word to its own list cost 16 to 20 µs, of which the tokenizer is under 2. I put that down to cache misses.
  Noting the words' numbers in order and sorting by counting cost 8 to 12 µs, timed alternately. The first is in [experiments/full-text](experiments/full-text).
- **A candidate would cost eight scanned texts.** It costs two: 99,000 candidates took 1.4 s, and a scan of a million 7 s. The index is now used up to a third of the texts.
- **A list that is in the cache is worth using, however long.** The commonest word compresses so well that it was, and decoding it raised a rare word from 1.15 to 2.53 ms.
  Leaving it out gave 1.13 against 1.43.

## An upgrade

A script took a cluster of 0.4.0 with the flag set through a new peer, new indexers, old indexers again, a new relay, and all new. At each step 100 searches at random
bases matched a model, and the second peer, which was upgraded last, read every text. The old `verify` passed the new runs. A restored backup used the index, and was sound.

## What is left

- A search costs a look-up for each partition, so about one more for each million texts. Nothing above a million notes was timed.
- Each merge tokenizes its texts again, on one thread, and so does `verify`. A store that is mostly text will merge more slowly.
- Unindexed texts are tokenized again by each search. Searches were not timed beside writes.
- A page of a common word still finds every match before it sorts them.
