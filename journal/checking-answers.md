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
