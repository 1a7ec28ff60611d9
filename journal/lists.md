# Lists: a page of twenty claims without reading two thousand

## The problem

At 200 million facts the standard load's Datalog reads filled the peers' heaps, and 533 of 3,929 timed out. A profile put
53% of all allocation in worklists and searches by party. The engine's only way to read a claim's number was to fetch its family,
about 900 facts for an open claim. It did so for all 2,100 claims of an adjuster until the peer had scanned the
history of the open status, and for 125 after. The earlier benchmark had hidden this: its claims have four facts.

The aim for a cold worklist was 2 ms of processor time and a few tens of requests and KB. **That was missed by four to five
times in processor time, and by more in requests.** The figures are in [Performance](figures-0.4.0.md#datalog).

The load was looked at first, and left alone. A party has about 13 claims, which is one page. Ordering the worklist by entity id would
have made it far cheaper, but adjusters sort by a number or a date.

## What was built

| Step of a worklist | Before | Now |
| --- | --- | --- |
| Which claims are open | Each peer scans the value's history | Each run stores bitmaps of who gained, kept and lost each common value. The peer folds them |
| Testing the status | Reads each claim that the sieve lets through | Reads only those whose status changed in the era of the basis, and only until the page is full |
| 125 numbers, to sort by | 125 families | A 450-byte block of AEVT each, from the one run whose range of entities for that attribute has the claim |
| Three values of 20 claims | The same families | The newest run of each, then 2, 4, … more until each value is found |
| Caching | Families, which push out whole claims | A table of single values. A family is fetched only if it keeps being listed while the cache has room |

**Changes, not snapshots.** A snapshot of the holders in each large run would make a run depend on those before it, which
parallel flushes and imports do not have yet. A run's changes need only its own datoms. Claims that open and close within a
run cost almost nothing, so the size follows the open claims times the runs.

**Finding common values costs nothing for each row.** They are the values that fill whole blocks of AVET or VAET, and those
few ranges are read from the sources a second time. Where a run has none stored, because it is small or of format 1, the reader scans that run.

**Eras.** One set of bitmaps a run is enough for now. For a date inside a run that holds many generations of claims, it would let them all
through. Such a run also stores up to 64 eras, which a peer fetches when it is first asked about a date in it.

**The sieve now decides answers.** It used only to rule claims out, and it now also vouches for them. So `varve verify` rebuilds
every stored bitmap from the run's datoms, and a random test holds pages against a plain model.

## Measured on the way

`bin/bench questions`, on 25 million facts in 37 runs, with the full store's claims for each adjuster and party. The first
three rows kept small caches between queries, so they understate a cold worklist, and compare only with each other.

| Change | Worklist: requests for EAVT | KB in all | Party: KB of VAET | KB in all |
| --- | --- | --- | --- | --- |
| First version | 136 | 276 | 48 | 136 |
| No fetching of families into a full cache; blocks of VAET a quarter the size | 94 | 170 | 18 | 104 |
| Start with one run, not two, and search each attribute's own runs | 71 | 123 | 18 | 96 |

The smaller blocks of VAET cost 0.04 bytes a datom. Wholly cold, a worklist is about 187 block requests: roughly 73 for the page, 85 for numbers
and 30 for the list.

- **A decoder that stops at the wanted entity**, and unpacks text only if it meets some, took a cold worklist from about 11.5 to 10 ms
  on a machine whose noise is as large. The profile is now flat, so only fewer blocks will help.
- **Rounds cost more than blocks.** Through a relay on separate machines each call took about 350 µs of processor time whatever its size. So
  the whole search is one call, and a short list fetches its later values with its first.
- **Testing 2,400 closed claims against compressed bitmaps** took 70 ns each and made a warm query 1.9 times slower at
  ten times the closed claims. A table of bits in front made it 1.3 for now. For past dates the table is smaller and not exact, and it stayed at 1.5 to 2.

## Growth with closed claims

The warm query's growth was first blamed on an overloaded machine, and then on testing each closed claim. It is real, and the tests are
only part of it. The warm figure of `bin/bench datalog growth` varies up to 1.7 times between runs, which hides small gains. So a
harness, since folded into the benchmark, gave the two sizes 60 short turns each. Its times still vary twofold between processes, but its ratios
mostly hold. It stays warmer than the benchmark, and shows less growth. Each cell is how many times slower the query is at ten times
the closed claims: now, then in the past. The machine was shared.

| Variant | Runs | The newest | With stragglers | Of any age |
| --- | --- | --- | --- | --- |
| As it is | 5 | 1.08 to 1.12; 1.26 to 1.29 | 1.13 to 1.20; 1.72 to 1.78 | 1.13 to 1.24; 1.63 to 1.86 |
| The list runs against the table of bits in one tight loop | 3 | 1.0 to 1.1; 1.15 to 1.23 | 1.09 to 1.13; 1.63 to 1.74 | 1.00 to 1.16; 1.63 to 1.73 |
| The loop, and a Bloom filter where the table is not exact | 2 | 1.03 to 1.05; 1.34 to 1.36 | 1.10 to 1.11; 1.81 to 1.83 | 1.16 to 1.20; 1.98 to 2.09 |
| The loop, and 32 bits a holder in an era's table, not 6 | 2 | 1.0; 1.2 | 1.11 to 1.12; 1.54 to 1.57 | 1.32 to 1.48; 1.51 to 1.63 |
| *Statuses read in the past, at each size* | | 65, 109 | 53, 82 | 22, 13 |

[None was kept](experiments/closed-claims/README.md), and [spans](#spans) came later. The loop gains under a tenth, and three runs of the benchmark itself, at a load average of up to 37, could not show it: they gave up
to 1.45 now and 1.9 in the past. Larger tables take heap from the eras.

As of now no status is read. In the past the sieve cannot vouch for a claim that changed in the era of the basis, and in two layouts the larger store has
more of those. No faster intersection removes these reads. The third layout reads fewer and still slows. Its sieve takes 9,403 KiB against 266, so
misses in the processor's cache are the likely cause, but no profile was taken.

Two more remedies were reasoned and not built. Galloping skips nothing when open claims are of any age, since 20 of them lie between two
claims of one adjuster. Remembering which places of a list passed helps only when the same adjuster is asked about the same era again, which
the benchmark does far more than users would.

## Spans

Eras leave statuses to be read, and at full size a peer's 9 MiB would hold only a handful of them (reasoned from their sizes). So a value that is asked
about enough is now scanned once, in the background, into one word a family: when it last gained the value and when it lost it. That is exact at every
date, and is extended in place. An entity that got the value back is in doubt before that. Nothing stored changes.

The table alone was not enough. In one run of the benchmark the larger store was still 2.5 to 2.9 times slower in the past in two layouts, most likely because 2,500 words lie
on as many lines of an 8 MB table. So a long list keeps a **roster**, a copy of its words side by side. The pass is still linear, but over 20 KB in order. A reopened claim
makes every roster stale for later dates, and building one costs about a pass without it.

The same harness, three runs of each version, side by side. Each cell is how many times slower the query is at ten times the closed claims: now, then in the past.

| Version | The newest | With stragglers | Of any age |
| --- | --- | --- | --- |
| Eras (`41bd843`) | 1.15 to 1.18; 1.28 to 1.32 | 1.18 to 1.23; 1.76 to 1.79 | 1.22 to 1.27; 1.68 to 1.86 |
| Spans and rosters | 1.04 to 1.06; 1.12 to 1.14 | 1.13 to 1.17; 1.27 to 1.41 | 1.14 to 1.15; 1.00 to 1.02 |
| *Rows, larger over smaller* | 1.01; 1.01 | 1.08; 1.19 | 1.01; 0.91 |

No status is read now, and a cold query in the past went from 9.4 to 13.1 ms down to 7.6 to 10.1. **The target was still missed.** The benchmark itself gave
up to 1.4 now and 1.6 in the past, where the old code gave 1.4 and 1.5 in the same hour, and 1.3 and 2.6 earlier: its noise hides the gain. Profiles of
the two sizes have the same shape, with the sieve at 6% and 8%. The cause of the rest was [found later](#the-rest-of-the-growth). The warm query of the smaller store as of now did not get faster, and
with the newest claims open it was 7% to 28% slower.

## The rest of the growth

Both sizes were profiled in one process, in alternating turns, with the samples split by size. Each figure is the larger store's extra time, as a share of
the smaller store's query, over three of the six cases.

| Cause | Extra | Remedy |
| --- | --- | --- |
| More rows in the larger store's answers | Up to 19% more rows | None is due. The benchmark also compares cases of equal rows |
| The linear pass over the roster | 1% to 5% | The roster is an interval index: windows of time, each listing at most twice the claims open in it, plus 16 |
| Misses in the table of spans, one after another | 2% to 5% | All of a window's words are looked up in one loop, so the misses overlap |
| Misses in the list's own bytes | 1% to 4% | They are touched 64 members ahead |
| Families that shared a cost counter, and so were never fetched whole | 1% to 2% | A family has a choice of two counters |

An index is built on a list's fifth pass, so lists that are read rarely, or made stale by reopened claims, do not pay for one. Each cell is how
many times slower the warm query is at ten times the closed claims, at equal rows: now, then in the past.

| Version | Adjusters | Runs | The newest | With stragglers | Of any age |
| --- | --- | --- | --- | --- | --- |
| Flat rosters (`626f77d`, `18bf601`) | 30 | 2 | 1.01 to 1.02; 1.07 to 1.12 | 1.05; 1.07 to 1.10 | 1.08 to 1.18; 1.07 to 1.08 |
| Interval index (`5e6a3be`) | 30 | 3 | 0.98 to 1.01; 1.03 to 1.04 | 1.01 to 1.03; 1.02 to 1.04 | 1.02 to 1.10; 1.01 to 1.04 |
| Flat rosters | 400 | 1 | Not run | 1.57; 2.21 | 2.62; stopped after ten minutes, for a cause not looked into |
| Interval index | 400 | 1 | Not run | 1.34; 1.53 | 1.31; 1.60 |

With 30 adjusters, what is left in the profile is about 3% of overlapped misses in the table and the list. With 400 the rosters fill their 3 MiB, which
is the likely cause there, but no profile was taken. A roster is charged 8 bytes a member for its list, which the cache holds anyway. Sparing that is the next thing to try.

A worklist through the relay did not change: 0.40 ms now and 0.81 in the past, against 0.39 and 0.83 side by side.

The clause-order benchmark once gave 1.96 times from seven rounds in a fixed order. With 61 shuffled rounds the same code gives 1.04 to 1.05.

## Lists made by the relay

At full size the table takes about 84 MB and the adjusters' lists about 200 MB, which no peer has. A relay has. It keeps a database value with no
novelty, and answers one call with the members that pass, and with the values that the query will read: the sort key of all, and the rest for the
first page. The peer brings that up to t from novelty. A claim that reopens there would have been sieved out, so the peer names those to be spared.
Peers with a relay then fetch no bitmaps and cache no such lists. The figures are in [Performance](figures-0.2.0.md#the-same-reads-through-a-relay).

The price is that a list always costs one call, even on a peer that could have cached all of it. The blocks that a cold relay needs are the same as before, less the statuses.

Not built:

- **Running the whole query on the relay** would save the other call too, but one peer's runaway query would then slow all.
- **Resolving the adjuster's key in the same call.** The peer would have to check the key against novelty, and join two steps of its plan.

## Wrong guesses

- Every candidate at a past date was first charged as a read towards the scan for spans. A new peer then scanned on its second query, which nearly quadrupled that query's cost.
- Two runs were expected to settle a claim's three values. It takes 3.5, because the newest runs are small and a transaction revises few of them.
- Fetching a family once it had been searched six times seemed fair. Into a full cache that only fetched it again and again.
- A change to pull, made at the same time, read each row's family again, one round trip at a time, and no test noticed because the
  test's pull had one attribute. It has two now.

## Reasoned, not built

- **Each referrer's unique value beside it in VAET** would remove the 85 requests for numbers, about a quarter of the time. It is a fifth order to write,
  merge and verify, and helps no list that is sorted by anything else.
- **Larger runs.** The list, a party's claims and the page all cost about a block a run. Runs of 800 million datoms would cut
  them by more than half, at the price of another merge of everything.
- **A composite index on adjuster, status and number** needs a change of schema, and would still ask every run.
