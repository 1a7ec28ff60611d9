# Checking answers at any size

## The problem

A timed run must check every answer, at 5 billion facts and from 500 processes on separate machines,
each with a heap of about 400 MiB that is mostly its peer's. No driver can hold the store, and drivers
that asked each other would disturb what they measure. Reads go to any moment in a claim's life, by
date and by number, and the order of live commits is the database's choice.

## The design

**An answer says which story it shows.** Every transaction swaps `claim/version`, and step v of a
claim is a pure function of (seed, claim, v). A checker reads the version from the answer, rebuilds
the claim at that version and compares every value. A torn, stale-in-part or invented answer fails
there. What is left is whether that version is the right one for the basis.

**For the imported past that is arithmetic.** Write number n goes to the Zipf rank that owns the point
n·φ on a circle. The count of a rank's writes before n is then a difference of two sums of floors,
which Euclid's algorithm gives in logarithmic time. A rank's claims take their lengths from a cyclic
deck with running totals. So "which write is n", "which version at n" and "when was this version
written" all have closed forms, with 8 bytes of tables for each open claim. The test checks them
against a replay at a small size, and against each other at 50 billion facts.

**For live writes it is proved afterwards.** Each claim has one writing driver. Drivers append 29
bytes for each acknowledgment and each answer: (claim, version, t, date). The audit reads the log
once, requires every claim's versions to be there once each and in order with the story's facts, and
holds every statement against it. Planted faults in `CheckerTest` and `LedgerTest` show that each
kind is caught.

## Options weighed

These were reasoned, not built or measured.

| Option | Why not |
| --- | --- |
| A model of the store in each driver | 9 million claims do not fit, and it would have to follow the feed that is under test |
| Check a sample against one central model | Rare wrong answers are the ones that matter |
| Each rank writes periodically, with its own phase | Versions by date are easy, but turning a t into a date needs a sum over all ranks, so reads by number could not be checked in place |
| Draw each write's rank at random | A truer Poisson process for each claim, but counting needs a replay of up to 227 million draws |
| Amend closed claims from a separate stream | The target may still be open on a cold rank. Putting amendments in the rank's own row of turns keeps one count for everything |

## What checking costs at the full size

Drivers share their cores with the peers, and two of the closed forms were slow at 5 billion facts. Each figure is one run of a
warm loop over claims drawn as the reads are, on a busy 32-core machine. A sample of 20,000 generated transactions hashed the same before and after.

| µs a call | Before | After | How |
| --- | --- | --- | --- |
| A party's claims | 3,274 | 215 | It tried 250,000 generations. Now the hot ranks are solved for their generation, and only the cold ones searched |
| A worklist | 389 | 59 | Ranks are taken in the order of their numbers, until the page is full |
| A moment in a claim's life | 26 | 3.7 | A rank's turns are a Fibonacci number of ticks apart, so one count and a few leaps replace a binary search over counts |
| Retelling a claim | 113 | 114 | Unchanged |

The oracle's tables take 0.2 s to build, so they were left alone.

A pacer that hands each read to a thread costs two wake-ups, and so does a leader that promotes a follower. Six workers that each
sleep until their own read is due cost one. With that, and one sample a second in place of 50, a driver at 160 reads/s and 6 tx/s
woke 655 times a second against 867. Its processor time hardly moved, 0.161 of a core against 0.168, in the second minute of one run each on
5 million facts. With one answer in 16 retold, drawing, checking and recording are about an eighth of the Java samples. The rest is the peer.

Drivers keep no histograms. They append 13 bytes for each wait, and each machine makes the histograms afterwards or meanwhile.

The audit reads the log in stretches on 32 threads. On six cores, with a made-up log of 15 million keys in memory, the ledger took 13 s,
35 million statements 18 s and a million lists 32 s, each including the making of its input. That leaves out fetching and decoding the log, and reading claims back.

Filling the gaps of a cut-off run used to need the whole ledger. But the last tick saved, less the count of transactions, is how
many are missing, so `bench complete` asks the database for versions, backwards, until it has found that many. It needs no evidence,
which a killed driver may not have saved. It sent the 5,904 writes of a killed driver in 3.9 s, on the small store.

## What the load does not show

- One claim's writes are nearly evenly spaced, and never contended. Arrivals over all claims are random.
- Parties' names and a claim's adjuster never change, and no entity is retracted.
- Entity ids are the database's choice, so a history's refs to parties and adjusters are counted but
  not identified. Pulls check them by name.
- "Uniform over all claims" picks a rank by its share of writes and then one of its claims, which is
  close to uniform but not exactly so.

The second oracle covers those data shapes. `ReferenceDb` is a list of datoms searched by brute force,
and `MetamorphicTest` runs random schemas and histories through it and through a simulated cluster
whose every size is drawn anew at each restart. The model adopts the engine's id for a new entity only
if it is unused, and works out upserts itself, so the two replies match only when both are right.

## What the first runs found

- **A cold peer collapsed and stayed down.** With 8 cold peers at 1,000 reads/s each on a busy
  machine, reads were still failing after 40 s with "no reply within 4000 ms", although the storage
  node's mean service time was 1.2 ms. The client sent every miss at once. From its code: past 200 ms
  each message is hedged to another copy, and past 4 s its reply is thrown away and asked for again. It
  now keeps 16 messages in flight to a keeper and queues the rest. A first guess, that the JDK's TLS
  is too slow before it is compiled, was not borne out by a profile of the collapsed peer.
- **A log read failed at once while storage restarted**, though segment reads waited. It now waits too.
- **The model was wrong once.** It read a name given after the basis as absent. The engine resolves
  today's names on any date, as it should.

## What the driver itself costs

With 160 reads/s a peer and one answer in 16 retold, the driver's own code had 15% of the samples in a reading process's Java threads, by
the JDK's processor-time sampler on a shared machine. No part had more than 2%. Run in a tight loop at the density test's scale,
drawing a read and working out its right answer take 13 µs, two thirds of it retelling. The rest of the cost is code that is never warm.

| Change | Share of samples | Verdict |
| --- | --- | --- |
| The workers' loop body as a method of its own, so that it is compiled | 2.0% to about 0.9% | Kept. The whole went from 15% to 13% |
| The words of made-up prose packed in one array | 1.9% to 1.9% for retelling | Dropped |
