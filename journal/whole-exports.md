# Whole and private exports

## The problem

The first export was a set of whole transactions with inclusion proofs. A check written as a user would try it showed both
faults that [the first design](tamper-evidence.md#what-an-export-holds) had accepted. Claim A's export held the text of claim B's note,
because one transaction had filed both. And with A's last transaction deleted from the file, `varve check` still said "Sound".
An import shares most transactions between claims, so this was the usual case for old claims, and not a rare one.

The remedy had to work for logs that were already stored, and add under 5% to a commit.

## Options

Only the last was built. The first two cannot cover a stored log without rewriting its leaves or trusting a signer for the past.

| Option | Private | Whole | Stored logs | Cost to a commit |
| --- | --- | --- | --- | --- |
| A tree of salted facts inside each leaf | By hashes | No | No: every kept checkpoint would change | About two hashes for each fact |
| A second tree, by entity, with its root in the checkpoint | By hashes, with salts | By hashes | Only on the word of whoever builds it | None, but each flush rewrites a path for each changed entity, and a past basis needs past roots |
| The peer gathers, and the notary signs what it is given | Yes | No: any peer's credentials could get a falsehood signed | Yes | None |
| **The notary reads the history itself, and signs it** | Yes | By signature | Yes | None |

The second tree proves less than it seems to. A third party cannot tell that it matches the log without replaying the log, so
for them it is the signer's word again. What it would add is that the signer commits before anyone asks.

## Details that mattered

- **A whole transaction goes in only if it holds nothing else.** Facts are not enough to judge by. An upsert that changes nothing leaves
  no fact, but its tempid and the other claim's id are in the frame. A custom fact about the transaction may name anything.
- **Schema transactions leaked too.** They came along to prove names, and users mix data into them. Names are now signed.
- **An excerpt is a frame**, so checkers need no second decoder, and the file still has no readable rows that a careless checker could skip.
- **No leaf hash for an excerpt.** It would prove nothing to someone who lacks the rest, and would let them test guesses at the rest.
- **The index only points.** The old export took facts from the log alone. Signing what the index says would have let a forged run put words
  in the signer's mouth. So each row is looked for in its transaction, and each transaction is proved against the checkpoint before signing.
  A moved component's rows are in no transaction of that number, so the earlier assertion is looked for instead. A test forges a run.
- **The notary does not follow the feed.** It catches up from storage when asked, so an idle one costs nothing.

## Figures

Over HTTP, on a `varve up` cluster of 400,000 facts, on a shared 32-core machine at a load of about 60. The second figure is the median of six
further calls. The old export was not timed on this store.

| Claim | Whole transactions | Excerpts | ms, first and later | Size |
| --- | --- | --- | --- | --- |
| In ten small shared transactions | 0 | 10 | 282, 66 | 1.8 kB |
| In twenty transactions of 20,000 claims | 0 | 20 | 184, 78 | 2.9 kB |
| Revised 1,000 times | 990 | 10 | 222, 146 | 628 kB |

## What it adds to a commit

Nothing, so there is no difference to time. The two commits that built it, 40c73010 and b2eadb64, changed the notary, the exporter, the export's classes in the peer, the signing key, the reader of
proofs and the checkers. They changed nothing in `transactor`, `tx`, `quorum` or `feed`, nor the frame, nor what the indexer writes. The notary runs in an indexer, and only when it is
asked. While an export is being made, it reads storage as any reader does.

## What is weak

A run that hides a fact would make the signer leave it out. That is for `verify` to catch.

## Old exports

Old exports must still check, and their checkpoints look like new ones. So someone with a read token can put together a file in the old
format, less a transaction. A mark in new checkpoints would change the bytes of checkpoints that auditors have kept, and an extra signature line can simply be removed.

Release 0.3.0 printed `"complete": false` and exited with 0, which a script takes for a pass. Refusing the file would throw away what it does prove. So the checker verifies and prints
its transactions, under another name and with another status, and a new export of the same entity can prove it whole. That compares transactions and not rows, since 0.2.0 chose the rows of
a moved component by another rule.
