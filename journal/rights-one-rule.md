# One rule for what a rule covers

## The problem

The code assumed that components form trees, which no write enforces. It guessed a part's owner from its id, met its limits by hiding, and listed forbidden moves.
Testers showed wrong totals (W200), hidden claims (W202) and leaks (S61, S63, S65). The test's model had been changed to agree with the code, so it found none of them.
[The manual](../docs/operating/rights.md#what-a-rule-covers) now states the whole rule. The options below were judged by reading.

## Reading

| Option | Verdict |
| --- | --- |
| The owner in a part's first transaction | One more guess. Shared parts would still be missing |
| Every owner counts, and any way up suffices | A medical note that is also a plain note would show |
| Refuse sharing under a policy | Stored data has it already |
| Every ref from the top down must be readable | The first draft. It would silently empty a stored rule such as `note/*` with `whereCaller` on the note's author, which reads no ref |
| **Every owner counts, an exception on any way up hides, and refs matter only below where the rule starts** | Chosen |

For cycles, the first draft ignored the link to the oldest entity. But ids do not tell age across families, and an ignored link may be the excepted one.
Cycles also arise with no write that makes one: when an admin turns an ownership round, the old link remains as a last owner.
So every link counts for exceptions, and the members of a cycle with nothing above it are all tops. Since that gives each cycle a meaning, admins are not refused one.

`FamilyLinks`, the short cut that kept a family's owners with its cached history, could not see an owner in another family, and is gone.
Each part now costs a read of the refs to it, and a list fetches those together. These are pulls of one claim over HTTP, with the whole cluster on three cores of a busy machine:

| Notes | An admin | An adjuster, first | An adjuster, again |
| --- | --- | --- | --- |
| 20,000, three claims | 0.42, 0.23, 0.12 s | 1.95, 1.08, 0.87 s | 0.46, 0.13, 0.13 s |
| 100,000 | 0.24 s | 3.63 s | 0.66 s |

While a test of small heaps shared those cores, a first pull of 20,000 notes passed its 5 s.

## Writing

A transaction is judged by comparing its sender's rights before and after it. Two wrong guesses on the way:

- Testing only the changed step of a path would refuse to delete a claim with its address. So the comparison follows refs back to the records themselves, and stops at the first difference.
- Requiring the same rights to every surviving entity would stop an adjuster from ever deleting a claim from which she had unlinked a note. Such a note goes with its last owner.

## Why the newest rights decide what is seen of the past

A past answer can change for one caller, when a claim moves or a fact is withheld. The alternative is to judge a read as of t by the rights as of t.
A card number is pasted at t = 2 and withheld at t = 9. Under the rights as of 2 it is not withheld, so `asOf` 2 shows it to everybody, for ever.
Facts cannot be erased, so nothing else could take it back. "The same answer for the same caller" and withholding therefore cannot both hold.
The same goes for a policy, since every transaction before the first one has none, and for a claim that was filed in the wrong region.
The facts as of t never change, and callers with equal rights get equal answers.

## Why a hidden unique value can be guessed

A writer asserts a unique value. If a hidden entity holds it, the write cannot commit, and if none does, it must. So the outcome tells which, whatever the refusal says.
Only giving up uniqueness across regions, or refusing every such write, would end that. The manual says not to make a guessable secret unique.
