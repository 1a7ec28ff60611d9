# Tamper evidence and verification

## The problem

Checksums show that bytes are the ones that were written. They say nothing against an operator who writes
other bytes. An auditor needs something kept outside, and a third party needs to check one claim without the
database. Options without a figure were reasoned about and not built.

## Who signs

| Option | Why not |
| --- | --- |
| An operator's command, with the key offline | The safest key, but the console and HTTP could export only up to the last time someone ran it |
| The transactor | It does not compute the tree, and hashing would join the commit path |
| The indexer at each flush, stored in the catalog | An export would wait up to 3 s for a flush, and 500 peers would fetch a signature that they never use |
| **Any indexer, on request, for any t** | Chosen. Nothing is stored and no format changed |

Ed25519 is deterministic, so a checkpoint is a function of t, and an export as of t is the same bytes for ever. A
test compares them before and after sealing and merging. The signer reads the root from storage, so a peer's
credentials cannot get a false one signed.

The checkpoint specification says that a log must never sign two inconsistent checkpoints. The signer holds to
that only while it runs: indexers have no disk, and a memory kept in storage would be rewritten with the rest.
A test shows a restarted signer signing a forged log, and a kept checkpoint catching it.

The format is C2SP's signed note and checkpoint, written from the specifications. A test reproduces the signature
in the documentation of Go's `sumdb/note`. No witness has been tried. The current text of the checkpoint
specification recommends ML-DSA-44; Ed25519 is allowed, and a checker for it is 30 lines of Python.

## What an export holds

Only evidence. The first sketch had readable rows beside the frames, but a person would read the rows and a careless
checker would check only the frames. The checker prints rows from checked bytes instead, and refuses unknown and
repeated fields. Attribute names are proved too, by including the transactions that gave them.

Inclusion and consistency are the same document with other fields filled, so there is one call and one checker.
Each transaction has its own standard proof. A shared multiproof would be smaller, but no outside tool reads one.

Two limits follow from a transaction being the leaf. Neighbouring facts are revealed, which a tree of salted facts
inside each leaf would avoid at the price of a hash for every fact. And omission goes unseen, which needs a second
tree, by entity. A test asserts that an incomplete export passes, so that nobody comes to believe otherwise.

The sealed log's first prover fetched a block for every hash. The hashes to a leaf's left are exactly the peaks of the
frontier before it, so they now come with its own block. The rest are sorted, shared between proofs, and computed in
one walk of each block. The unsealed tail is hashed on from the catalog's frontier.

## Verifying a stopped cluster

| Option | Why not |
| --- | --- |
| Refuse | A stopped cluster is just what one has after a scare |
| Start the storage nodes | Starting cuts torn tails, mends copies and deletes dead files, which destroys evidence |
| **Read the folders** | Chosen. It cost a read-only replay of the journal and a reader of segment files, which the backup needed anyway |

With every member's disk in view nothing needs a vote: the greatest log holds all that was acknowledged.

## Every copy, without reading everything three times

Reads go to whichever copy answers, so a forged copy with right checksums could hide behind two good ones. Each node
hashes its own files. The encoding is deterministic, so copies must be identical, and the content is then checked once.
Copies come first, because a running node mends a copy as soon as a read meets damage in it.

A file that had vanished from a running node was at first mended while verify waited for "the third copy", and never
reported. The node now reports it.

## Holding an index against the log

The first release compared sums of XXH3, the digest that runs store. Forging it needs no search: where 8 bytes of a
value equal part of XXH3's fixed secret, a product becomes zero and the next 8 bytes do not count. `VerifierTest` forges
an index that way. The stored digest also left out where AEVT's pointers to long values point.

| Option | Why not |
| --- | --- |
| Store a cryptographic multiset hash | A change of format, and a cost in every flush and merge. Without a key, a sum must be thousands of bits wide |
| Sort the log's facts and compare | An external sort of the whole database, four times |
| SipHash with a fresh key | Probably faster, but the JDK has none and `index` has no library with one |
| **SHA-256 after a fresh 128-bit key, cut to 64 bits and summed** | Chosen. The key is drawn after the forger has written, so 64 bits are enough. Only verify and backup pay |

## Revoking a certificate

| Option | Why not |
| --- | --- |
| Short lives | A node whose clock jumps must keep its connections |
| A CRL in the TLS library | It is consulted only at the handshake, and connections here last for months |
| A ref in storage | It would spread by itself, but a leaked indexer's or storage node's key can write refs |
| A field of `cluster.json` | Release 0.1.0 refuses unknown fields, and nodes read that file once |
| **A file of serial numbers, reread every second and checked on every message** | Chosen. It is copied as the tokens are |

Closing the connection is the only refusal, so the protocols meet nothing new. The first version logged each one: a
revoked peer wrote about 10 lines a second into every node's log.

## What is weak

A forged run can hold the right facts and still mislead a read, through a bound in its directory, a flag in its
manifest, or a live fact filed as retired. Verify checks the guides that a bug would get wrong (filters, bitmaps, counts,
block keys), and not all that a forger could. This was found by reading, and no such forgery was built. The complete
answer is to rebuild runs from the log, which no command does.

That was so up to 0.2.0. The forgeries were then built, by taking a run apart and storing it again with the same facts and digest.
The verifier passed 15 of the 16 tried on it: a bound in the directory moved by one entity, a live fact or a wrong pair filed as retired, a fact in
EAVT's retired section (which the verifier read and no query does), a false first or last date, and a filter or a list of holders for
an attribute that the run does not index, which had been compared with nothing and so agreed. Reading the other layers with
the same question found three more: a ref that the manifest calls a plain number, a segment file whose directory
has other keys than its blocks, and a sealed stretch with a false block that only a seek reaches, since replay asked for the next transaction and never
saw it.

Rebuilding each run and comparing bytes was the other way. It would prove every guide at once, even future ones, but
a run's blocks depend on how its merge was cut into tasks, and on the release that wrote it. So each guide is proved in the
one pass that already reads every block: the two sections of an order are walked side by side, and the sealed log is read by block
number. The price is that a new guide needs a new check.

## Figures

One run of each, on a `varve up` cluster holding 400,001 imported transactions and 8 million facts, on a 32-core
machine that was shared and at a load of about 90. They are from release 0.1.0, before the keyed digest and the pace, and show the order of size and no more. A command's time
includes about 2 s that it also takes on six transactions.

| | Seconds | Size |
| --- | --- | --- |
| Export over HTTP, 11 transactions, first and second call | 0.77, 0.30 | 15 kB |
| 68 transactions | 0.63, 0.46 | 89 kB |
| 1,252 transactions | 2.2, 1.8 | 1.6 MB |
| Verify, running | 6.0 | 444 files |
| Verify, stopped | 5.7 | The same |

The keyed digest was timed on a stopped cluster of 4.4 million facts, on four cores of that machine at a load of about 70,
three times each and alternately: 13.1 to 15.7 s of CPU for release 0.1.0, and 17.3 to 20.2 s with it. Running, verify took 17 s
at the default pace and 76 s with `--rate 5`, and a backup of 137 MB took 35 s with `--rate 5`.

Nothing larger was tried. In a log of billions a claim's transactions share fewer blocks, so an export will fetch more.
The effect of a verification or an export on the main read was not measured. The default pace of 40 MiB/s is
that of a node's repairs, and was not tuned.
