# Rights, tried again

A model that had not written the code used the archive of 862309bf, on a cluster of nine processes. It followed the manual, and read the
code of rights to choose what to try. [The first try](rights-tried.md) was before S47's fix.

The guard held where only claims have a region and each part has one owner. It failed in four ways outside that shape, and adjusters could
make some such shapes themselves. [Three were then fixed](#after-the-fixes). A policy also costs an embedded peer far more than a fifth.

## What held

| Tried | Seen |
| --- | --- |
| A service on JDK 21 from the packaged jar, and a Python script from a wheel | A whole claim now and at a past instant |
| Adjusters of two regions, a nurse, an auditor and a privacy officer, signed in at `oidc-provider` by the code flow with PKCE | The manual's rights. Only the last saw a withheld fact |
| [S47](bugs/S47-late-component.md): a note with a region and two parts, made medical later, then unlinked, then deleted | Hidden from adjusters at each step, and they could not adopt it |
| 649 calls by each of six callers, now and in the past: pulls, reverse refs, rules, aggregates, `fulltext`, plans, CSV, `with`, functions, scans, histories, diffs, the log and exports | Each value had a mark that said who might see it. Nobody saw a wrong mark |
| 689 calls and a subscription on each of six views in Java, and four extracts | No wrong mark. Of each view's calls 88 were `INVALID`, as many for every viewer |
| 294 pairs of a right and a wrong guess at a hidden value | The replies differed only where a unique value was asserted, as the manual warns |
| 14 writes that sought a right through paths, reverse refs, functions, transactions and the rules' entity | 13 were refused. The other only gave its own transaction a region |
| 240 random writes that moved, unlinked, deleted and withheld, under three policies with all three kinds of condition | All 8,724 comparisons with a model of the manual agreed exactly |

## What failed

| Bug | Steps | Seen |
| --- | --- | --- |
| S48 | An adjuster moves a note under a new component that has her region. The claim moves south | She still reads and edits the note. The south cannot see it, or delete the claim |
| S49 | An adjuster adds her claim to `claim/notes`, and retracts that | Nurses lose the claim and its later medical notes |
| S49 | An admin does that with `claim/medical-notes`. Or a nurse adopts a deleted claim, and an admin restores it | No adjuster sees the claim |
| S50 | A southern record is, or once was, a component of a northern claim. It is deleted | The north reads its whole history |
| W165 | An admin gives a note a second owner | The second owner's adjusters see it if it was made alone, but not if it was made inside the first |
| W165 | Components are nested 260 deep | Those past about 200 read as absent, with no error |
| C182 | A new view is asked for `db(basis)` while the relay and storage are paused for 8 s | `TIMEOUT` after 5.0 s, whether the basis allows 200 ms or 30 s. Its wait for a later t does keep the limit |

Three more were surprising, and have no number:

- A nurse moved a medical note under a new note with no owner. Its attachment had a region, so adjusters then saw the attachment.
- An admin made a claim a part of its own medical note. Neither adjusters nor nurses then saw the claim or the note.
- `db/unchangedSince` passes for a hidden claim that has changed. That leaks nothing, but it guards nothing either.

## What a claim costs

Two clusters had the same 30,000 small claims of 19 facts, and 4,000 large ones of 304. One had the manual's policy, and the other had never
enabled rights. Nothing was hidden, so both did the same job. Each read took a past basis and pulled `*`, and its count of notes was checked. Cached reads
chose unevenly from a tenth of the claims. Each embedded run was a new JVM of JDK 21. The sides took turns on three cores of a busy machine.

| Microseconds of processor time | No policy | Policy | Ratio of medians |
| --- | --- | --- | --- |
| Embedded, cached, small: the calling thread | 7.6, 5.8, 5.9 | 8.9, 11.7, 11.7 | 2.0 |
| The same, large | 26.5, 17.2, 17.9 | 30.9, 32.5, 29.1 | 1.7 |
| Embedded, first read, small: the whole process, with its compiler | 74, 74, 54 | 271, 302, 253 | 3.7 |
| Its relay | 2, 5, 2 | 64, 74, 63 | |
| Embedded, first read, large | 105, 60, 68 | 180, 225, 540 | 3.3 |
| Its relay | 0, 0, 8 | 128, 135, 98 | |
| HTTP, cached, small: the peer's process | 188, 143, 111 | 185, 158, 138 | 1.11 |
| The same, large | 139, 229, 186 | 252, 208, 229 | 1.23 |

Over HTTP the runs differ by more than the sides do, so they neither show nor rule out a fifth.

An earlier, longer series was cut short by its time limit. Cached small claims took 6.5, 6.9 and 6.4 against 11.1 and 10.2, and large ones 21, 24 and 30
against 31 and 35. First reads of small ones took 43 to 50 against 251 and 310. Its one whole pair over HTTP was 118 against 137, and 210 against 224.

One run had the policy without `except`. A small claim's first read then took 97, and 2 in the relay, so most of that cost seems to be S47's look for
owners. Cached claims still took 9.0 and 37.

## Sentences that misled

| Page | Sentence | But |
| --- | --- | --- |
| Rights | "A deleted claim meets no condition" | S50 |
| Rights | "Once a claim moves south, the north loses its history" | S48 |
| Rights | "A component follows its owner, or its last one" | It does not say which of two (W165), or that one link makes a claim a component for good (S49) |
| Rights | "an `except` above it still hides it" | Not if it is a plain note too |
| Rights | "replies have `"policy": true`" | Exports do not |
| Data model | "Families affect only speed" | W165 |
| Java | "`db(Basis)` waits until the peer has reached what you ask for, by default for up to 5 s" | C182 |

## After the fixes

The same cluster was opened with the archive of 0092e3f9. The costs were not timed again.

| Tried | Seen |
| --- | --- |
| The scripts of S48, S49 and S50 | All pass |
| Adopting by upsert, reverse ref, function or new owner, and giving a new part two owners | Refused. Asserting a link again, or editing through it, still works |
| A southern part of a northern claim, emptied or deleted, made inside it or alone. Also among 7,000 notes, and after a restart | The north never saw it |
| C182 | A limit of 200 ms ended at 218 ms. One of 30 s ended at 5.5 s as `UNAVAILABLE`, since no log member answered |
| The marks over HTTP and in Java, the guesses, the 14 writes, and a new random run of 4,368 comparisons | As before |

W165 is unchanged, and is now described in [the manual](../docs/operating/rights.md#what-a-rule-covers). That is acceptable: only somebody who may write everything
can share a part, and the second owner's readers see too little, not too much. They still get the part's bare id, with no error.

These remain:

- An adjuster can create a new claim as a note of itself or of another claim. Nurses do not see it. She can no longer do that to an existing claim.
- "An `except` above a component always hides it" is untrue of a plain note that an admin also links as a medical note. Adjusters went on seeing such a note in the first run, and that code is unchanged.
- "Families affect only speed" is untrue under a policy.

## Not tried

The console, a cut-off peer, cursors across a change of rights, first reads over HTTP, and rights while nodes fail under load. The service was compiled
with `javac`, since Maven on that JDK did not trust its repository's certificate, so the manual's `pom.xml` was not tried.

One random run first failed in the model itself, which had made a claim its own component. The same seed passed once the writes kept to trees.
