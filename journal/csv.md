# CSV, and a dry run

## The problem

A trial migration of 100,000 claims from PostgreSQL needed a converter of its own. It then stopped at its 67th transaction, on two equal timestamps, with 66 saved for good.
So loading had to need no code, and a fault had to show before anything is saved. [The manual](../docs/guide/csv.md) has the rules.

## Choices

**CSV is one more source of an import's items.** Keys, the check before saving, and going on after a crash are the import's own. That works only if the same files always make the same requests.
So the reader knows attributes' definitions and never a saved fact. The cost: it cannot find a component's old parent, which needs a `retract` column. What a row with a key must not do [is left to the writer](csv-read-as-meant.md).

**The parser is Commons CSV.** It refuses text after a closing quote, and tells a quoted cell from a bare one, which PostgreSQL's nulls need. No other was timed, since the writer sets the rate.

**Files are merged, and not sorted.** Three ways were weighed, and the last was built:

| Way | Why, or why not |
| --- | --- |
| Sort all rows on disk | It takes any order, but needs a copy of the input, and would hide a file that is out of order by mistake |
| Gather all rows of one instant | A first snapshot has millions at one instant, so memory would follow the files |
| Merge by instant and then by transaction, and note each transaction on disk | It holds a row of each file. A transaction that comes back later is a fault, and is never saved in halves |

For that last reason a pipe is copied first. JSON's pipe may be saved as it is read, but here any later row might belong to an earlier transaction.

**What is refused, where other loaders guess:** `1.000` as a whole number, an exponent in an exact type (a spreadsheet has dropped digits), `1.234` in a file with semicolons, a number in a ref's column, a time that the clocks
repeat, and `NULL` as text until the mapping speaks of nulls. Headers are not trimmed, since a file with a blank after each comma would then put blanks and quotes into its strings.

**A dry run lays tried facts over the real database.** Each transaction goes through the writer's own rules.

| Way | Why, or why not |
| --- | --- |
| A chain of `Db.with` | Each step links all earlier frames again, so time is quadratic, and all stay in memory. Not run |
| Restore a backup, and import into that | Exact, but its cost follows the database, even for ten rows. Not run |
| Sorted maps in a temporary file, merged with the real database's scans | Built, on H2's MVStore. An attribute is sorted by value only once a transaction asks for that |

## Measured

The trial's audit table, as five files from one `COPY (SELECT …)` each on PostgreSQL 15, and the same transactions from its converter. One storage node, one transactor and the command shared three cores of a crowded
machine, so compare processor time. The large input ran once in each form, and the small one twice.

| Input | CSV | EDN | JSON |
| --- | --- | --- | --- |
| 528,119 transactions, 5.7 million facts: seconds | 69 | 69 | 63 |
| The command's processor seconds | 37 | 34 | 21 |
| The writer's processor seconds | 84 | 86 | 85 |
| 1,000 transactions on a new cluster: seconds | 4.6, 4.4 | 3.1, 2.7 | |

All three made the same number of facts, and the reader moved the same 1,691 instants as the converter. Counts and sums of reserves and payments, and counts of closed claims, equalled PostgreSQL's on four past dates.

The worst gap is the small input's, about 1.2 s, and it is not mended. It comes of asking a cold peer over HTTPS for 27 definitions, one at a time. On a warm peer the first costs 0.2 s, and each further one under 10 ms.
A wrong guess was that each call's wait for the writer mattered: with only the first waiting, runs took 5.2 and 3.9 s against 3.9 and 4.1, so that was dropped. `/v1/schema` would take one call, but tells neither identities nor aliases.

The large CSV also loads with `-Xmx128m`, in 281 MB resident.

The dry run of the large CSV foretold the numbers of transactions and facts exactly. It took 110 s, and 179 of processor time. With `-Xmx192m` it ended too, in 372 MB resident and 325 s beside a build. Its temporary file passed 540 MB.

Of 78 variants of one sample (separators, encodings, line ends, titles, spellings of dates and numbers), none was misread. A row of totals was still taken for an entity, until [W349](bugs/W349-totals-saved.md).

## What went wrong

- The maps first came from H2's separate MVStore artifact, though SQL already packs all of a newer H2. For a short while the jar held classes of both. The build's warning of overlaps showed it.
- The aim was 1,200 lines. CSV took about 1,650, and the dry run 600.
