# Lists and histories at full size

## The problem

[At full size](where-the-time-goes.md) the relays were the limit. Datalog was 38% of their time, with `Spans.Cut` alone 14%, and 8,400 of their 11,400 fetches a second were not for claims.
The aim was 0.6 of 2f0ff918's time for a read on one machine, and half of a relay's 590 µs at full size. **Two costs that grow with the store are gone. Neither aim is shown.**

## Method

The store had the full one's shape at a 62nd of its size: 80 million facts and 8,000 open claims, on one storage node. The relay's caches were sized as for a heap of 80 MB, [as before](experiments/cold-claims/run.sh), with 110 MB of copies.
Two peers read and one wrote 100 tx/s. Every process shared four cores of a crowded machine, so trust counts more than times.

## What went to the runs

A counter in each way to the runs gave these, for 100 reads, over 20 s of one run of each version.

| Asked for | Before | After |
| --- | --- | --- |
| **A history's stamps,** each in a block of its own | 38 | 0.06 |
| Values for the page of a past worklist, of claims that have closed since | 11 | 6 |
| Families: closed claims, and the parties that they name | 5.9 | 5.7 |
| Claim numbers: of closed claims, and for a history's other holders | 5.9 | 5.8 |
| Dates | 2.6 | 0 |
| The refs to a party | 1.7 | 1.6 |

**The guess was that lists went to storage. It was histories.** The second row's fall is not explained by any change. Calls to storage fell only from 0.055 a read to 0.052, most likely because a history's stamps shared one and many were in the copies.

## Every stamp

The relay kept the latest stamps in a 16th of its heap, at 31 bytes each. That is 10 million of 227. The coldest open claims are written once in 1.2 million transactions, so most of their stamps were older, and all those of closed claims.

A stamp is now the step from the instant before, and a number each for its author and user: about 8 bytes, by arithmetic. Full pages lie outside the heap, up to half its size. The whole log of the full store then takes 1.8 GB.

| Not built | Why |
| --- | --- |
| Keeping a family's stamps with it | Loading would fetch them from all over the log, and closed claims would gain nothing |
| A table of users for each page | A page has 4,096 transactions of 2,500 users |
| A table of whole stamps | 500 authors and 4,000 users make two million pairs |

[A busy relay](experiments/long-lists/Hot.java) took 261 and 273 µs for a history, against 510 and 535. That is two rounds of one run of each, and includes [the smaller layers](layer-bytes.md).

### Loading them

**The stamps are not saved.** A warm relay loads them backwards, and until then asks storage as before. `varve_relay_stamps_lacking` says how many are left. [At full size](five-billion-and-five-hundred.md#starting), an idle relay took about 80 s.

The guess was a quarter of an hour at full size. But each page was a scan of its own, so the loader's quarter of the time went to round trips. One relay loaded 1.18 million, with 4 ms added to each trip, on four cores that the whole cluster shared.
Each row is one run in a new JVM, and begins with a step of 2 s at the busy pace.

| | Seconds | So 227 million would take, minutes |
| --- | --- | --- |
| A scan for each page (before) | 31.5 | 100 |
| **A scan for 32 pages,** while peers read | 8.0 | 25 |
| **The same on every core with no rest,** while nobody reads | 5.7, and 0.7 for the last 526,000 | 5 to 18 |

A stamp takes 1.2 µs of a processor, with no part over a third. So all take 4.5 minutes of one core, and those of nearly all open claims a fifth of that.

Saving them, and copying them from another relay, was not built. Pages would need common bounds and a common numbering of authors, and a wrong page would give a wrong date.

## A roster for each long list

A worklist tested each claim that its adjuster ever had against the table of spans. That is 2,250 on average and 21,000 for the busiest, each a miss in a table of 72 MB.
A long list now gets four bytes for each member, with the rough times between which it can hold the value. Only those that pass are looked up. A span never widens unless a claim reopens, and a ring of those brings a roster up to date.

[At the full size](experiments/long-lists/Pass.java), the pass over an average list took 57 to 74 µs, against 232 to 313. It is still linear, but over 9 KB in order.

[An earlier roster](lists.md#spans) had an index of intervals, was stale after any reopening, and had been deleted. A tight loop over the table was reasoned and not built: it overlaps the misses, and it was not known how well virtual machines do that.

## Smaller changes

- **A party that a closed claim names enters the store,** as one that an open claim names always did. Such guesses were 1.6 of the 5.9 families above. The scaled store is full, and showed no gain.
- **A short list no longer fetches its later values with its first.** A relay's columns have them, and a peer's call never brought them. A warm search by party took 0.110 ranges from storage against 0.114, and a worklist 0.55 against 0.54.
  A relay that has just started, or a peer that has none, now searches such a list's claims twice. [The patch](experiments/long-lists/early-values.patch) puts its 144 lines back.

## In all

The standard load ran in turn on a97992f5, and on that with only these changes and the layers', at 1,800 reads a second. No answer was wrong. A full CI began during the third pair.

| | Before | After |
| --- | --- | --- |
| A relay's µs for a read | 325, 378, 370 | 316, 335, 381 |
| History p99, ms | 10.8, 14.1, 12.2 | 6.0, 6.7, 45 |
| A peer's µs in a claim's call | 169, 214, 181 | 185, 228, 182 |

So the relay gained 3 and 11% in the quiet pairs. The store's table of spans is only 1.4 MB, so it hides most of the roster's gain. The peers' rise did not show when [their work was timed alone](layer-bytes.md#what-was-kept).
Two earlier pairs, at 2,400 reads a second beside a CI, were overloaded in both versions and are left out.

## What is left

With 512 peers on 400 million facts, Datalog was 25% of a relay, histories 7% and finding claims 8%. The table of spans was 0.7%. The rest of Datalog is flat:

| % of the relay | | A remedy |
| --- | --- | --- |
| 4.7 | Reading 125 numbers to show 20: three misses and a header for each | Looking all up in one pass, with no parsing of names |
| 2.6 | The refs to a party, a block for each run | A column of refs in memory |
| 1.6 | Estimating an open status, to plan | |
| 1.0 | A history's other holders | A count of retractions in each run's statistics |

With three writes for four reads, as on one machine, following the feed is 30% of a relay and all of Datalog 15%. So lists alone cannot reach 0.6 there.

In one run of `bin/rivals` with writes going on, an embedded peer answered 53,000 repeated worklists a second on one thread, against PostgreSQL's 24,000. For a core it was 51,000 against 36,000, and over HTTP 4,600. So twice is met only on one thread.

A scan under a policy is [as it was](one-walker.md#scans). Twice needs verdicts that outlive a request, and that was not begun.
