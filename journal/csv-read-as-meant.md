# Reading CSV as it was meant

## The problem

Trials of 0.7.0 found fourteen ways in which a load saved wrong facts and exited with 0. They had two causes. The reader judged each cell alone, though only a column or a file shows how it was written.
And a row became plain operations, which add and retract, though a row with a key states one entity.

## A file with two readings

The trials proposed nine settings. None was added, since each would leave the default wrong or ask ordinary files for a mapping. The first pass gathers evidence instead, and refuses only on what ordinary files lack.

| Doubt | What raises it | What settles it |
| --- | --- | --- |
| No quoting | Beside tabs or bars, a quoted cell whose lines are rows of the right length | A quoted header |
| Quotes that are text | A quoted cell, and a bare text in its column | A quoted header, a reason to quote that no bare text has, or `"null": ""` |
| `COPY`'s escapes | Beside tabs or bars, or under `\N`, a backslash that starts an escape | Any other backslash, a cell that needed its quotes, or `"null": ""` if there is no bare `\N` |
| Thousands | `12.500` | Beside commas, `12.5` or `0.125` in its column. Or `"decimal"` |
| Hexadecimal | A cell of only such digits | A cell of its column that can only be Base64 |
| Apostrophes | What Varve's writer would make, in a key, before a long number, or after a mark or a quoted header | For a year or a short text, a cell that it would have marked. Or `"null": ""` |
| Totals | The sum of two rows or more, with no key or a word for one. For a last row, a sum that is unlikely by chance, or sums in all columns | A date, or a full row with a key like the one above |

Rules that were dropped, each for a sound file that it would refuse:

- Whole rows inside quotes, beside commas. An address of two lines in a table of two columns is just that.
- Any sum with an empty cell beside it. Rows that are numbered have 1 + 2 = 3.
- Any row that repeats the only number above it. Two rows often have the same year, so it must have no other text.

So a row of averages is not found, nor a file with commas and no quoting. `"null": ""` does not excuse swallowed rows, since it is in the manual's mapping and will be copied.

## A row with a key

The reader knows no saved fact, so the writer must judge. Three ways to tell it were weighed:

| Way | Why, or why not |
| --- | --- |
| Other operations for such rows | A load that 0.7.0 left half done would be a `conflict` |
| A prefix of the request's bytes, as for sets | HTTP has no place for it, and a peer of 0.7.0 would give another digest |
| A first operation, `db/rowKeys`, that the digest leaves out | Built. A writer of 0.7.0 refuses it as an unknown function |

It is sent only where it matters: for a second identity, a component, or an emptied cell among several files' rows.

A check after resolving was the first plan for second identities. It would refuse what PostgreSQL allows: two rows that exchange a number, or a new row that takes the number of one that is deleted beside it. So the other identities of a keyed row do not upsert at all.
They still join a row of another file that names the entity by a new value.

An exposure can also move while its old claim is deleted, as `ON UPDATE CASCADE` does when a key changes. A deletion therefore does not follow a link that a keyed row retracts. Other writes are as before.

One reading did change: under a spreadsheet's error as `"null"`, an empty cell was a text. Where a saved digest differs, the loader tries that former request too.

## The audit table

`now()` is when a transaction began, so the recipe sorts by each transaction's last serial number. Two that change one row cannot overlap in that order, since the second waits for the first to commit.
For two that share no row it may differ from the order of their commits, which the audit table does not hold.

## Measured

200,000 rows of six columns, with a key and a second identity, so that every request has the mark. One storage node, one transactor and the command shared three cores of a crowded machine. The two releases ran in turn.

| | 0.7.0 | Now |
| --- | --- | --- |
| Seconds | 18.7, 22.0, 15.9 | 22.1, 16.1, 17.5 |
| The command's processor seconds | 8.9, 9.9, 9.2 | 11.1, 10.7, 11.3 |
| The writer's processor seconds | 16.1, 18.6, 15.9 | 18.6, 16.0, 17.6 |

So the command takes 18% more processor time, and both together 8%. A profile of the command showed no one cause: the digest had 3% of its samples, and each kind of evidence less.

Of 70 variants of one sample, none was misread, and its row of totals was refused. LibreOffice's exports with commas, semicolons and tabs, quoted and not, loaded exactly, and those with a total, an error or a rounded key were refused.
A load that 0.7.0 had left half done went on under its key, by `import` and by `transact`.
