# Revocation and health

## The problem

Tokens and revoked certificates were files, which the operator had to copy to every host. `varve token revoke` said "Revoked" while
a peer with its own copy went on accepting the token. Separately, a peer that was cut off or revoked answered `/health` with 200 for ever.
Both were found by running a peer from a folder of its own, as the manual says to. Every earlier test had shared one folder.

Options without a figure were reasoned about and not built.

## Where the list lives

| Option | Why not |
| --- | --- |
| Facts in the database | Every reader could see the hashes, a restore would bring revoked tokens back, storage nodes read no facts, and nobody could revoke without a writer |
| The command calls each node | It misses unlisted peers and nodes that are down, and peers have no disk |
| In each reply of the feed | Storage nodes and indexers do not follow it, and old peers must get the same bytes |
| **A ref in the log group, which each node asks for every second** | Chosen |

[The first design](tamper-evidence.md#revoking-a-certificate) rejected a ref because an indexer's or storage node's key can write refs. That was a wrong
reason: members already refused the group's own ref to all but an operator, and now do the same for this one.

The call carries the version that the node has, so a reply is a few bytes unless the list changed. 500 peers add 1,000 small calls a second
to the log group, half of them for their health. That is arithmetic, and was not measured.

## Why it only grows

The simplest way was to upload the operator's file. Then a second copy of the folder, or one from a backup, would bring a revoked token
back. So the list is tokens plus revocations, copies merge by union, and a revocation always wins. That also lets the commands work on a stopped cluster.

A node's own file of tokens counts only until the cluster has a list. Adding the two would have kept alive any token that was revoked
under 0.2.0 and never copied.

## Restarts

A node keeps nothing, so after a start it knows no revocations. Writing them beside the cluster file needs a writable folder, and does not help a new
disk. Instead it refuses callers until a member has answered. Storage nodes are let through, or the group could never form. 

Whose answer is enough took three tries. Any member's was wrong, since it may be on an old disk. Any majority's was wrong too: an old disk and a member that missed the revocation make one. It
now takes a majority that votes, or every member. The price is that a node which starts while the group waits for an operator serves nobody.

Storage nodes used to believe themselves, so that an operator could recover the last one, and a revoked admin could do the same. `varve recover` now signs credentials for that one run, with
the authority's key. They are never stored, so they cannot be the ones that leaked.

## Facts wait for the list

S3, S26, S32 and S34 were one bug: each path judged by a clock whether its list was fresh, or did not judge at all. Now a fact cannot arrive ahead of the
list's version, and a node shows it only once it holds that version. The list itself stays in its ref.

| How the version travels | Why not |
| --- | --- |
| In the log's records | It changes a stored format |
| A field in batches, news and log replies | It misses roots, sealed segments, and the votes from which a writer learns the version |
| With the whole list | Every reply would grow with the list, or need to know what its caller has |
| **After every reply, as a Lamport clock** | Chosen. It is written once, and earlier releases ignore what follows a reply |

Facts also travel in requests, such as appends and new segments. Earlier releases refuse a request with bytes left over. So a caller sends the version as a call of its own,
once for each connection and change, ahead of the next request. Peers and relays may not make that call. Otherwise any application's credentials could name a version that
does not exist, and stop the feed everywhere. For the same reason a version starts only at a node that holds it, and not at a member that has merely accepted it.
Its high bits count recoveries, which can put the ref back.

Before it prints "Revoked", the command has either a writer that holds the version, or itself, call a majority of the log group. Every later commit needs a vote from one of those.

The first plan was one check, in `Follower`. That covers a relay's feed, reads and file, and a peer with no relay. A peer that has a relay takes news without a `Follower`,
so it checks replies and the file's header too. Storage checks before it gives out the log or blocks, and a transactor before it begins a term.
The call `access.vouch` and the server's wait for it are gone.

A reply grows by one byte, or two after 127 changes, and by five or more after a recovery. A batch costs one more read of a volatile field.
After any change of the list, an added token included, each node holds new facts back for a round trip, or for 50 ms more if the member that it asks lags. None of this was timed.
A peer that cannot get the list now goes on reading at its last basis, where it used to refuse every read.

In a rolling upgrade from 8a3900f3, with a revocation under load after each role, all 904 reads were right, and old peers went on reading a new relay's file.

What it does not cover:

- A suspended peer shows a revoked token the facts that it already had, until it hears of the change. The five minutes of `--token-lease` do not count the suspension.
- Whoever may open a relay's file can read it with a program of their own. Only the file's permissions stop that.

## HTTPS clients

A revoked certificate could still pose as its hosts to curl or Python, and to the commands, which then sent it their token. OCSP needs a signing key on a node, and certificates that expire
need clocks. So the operator's directory signs a CRL, and the cluster keeps a copy that every node serves. It never expires, for the same reason, so a client that does not fetch it again misses later
revocations. Older authorities lack the usage `cRLSign`, which `--reissue` adds under the same key.

Varve's own clients check the serial numbers that they already have. A kept connection or a resumed session would skip that check, so they make a new socket factory whenever the list changes.

## How a peer knows that it is current

| Option | Why not |
| --- | --- |
| When the feed last had news | It is silent while the writer is away, and peers must stay healthy then |
| When any server last answered | A relay that is cut off along with its peers answers for ever |
| The clock less the last watermark | It trusts clocks, and has the first option's fault |
| **Ask the log group how far it has got, and note when that much is held** | Chosen. It needs no clock but the peer's own, and also catches a peer that is connected but behind |

Only a member that votes and has lately heard from a quorum is believed. A peer cannot tell a lost majority from being on the small side of a
partition, so every peer fails its health when the majority is down. They go on answering reads, and the commands use one as a last resort, saying so.

A cut-off peer could also refuse every token after some time, which would bound a revocation everywhere. It would break the promise that reads go on, so it
was left out. `revoke` fails instead, and names the node.

## Renewing keys

RFC 8446 allows an AES-GCM key 2^24.5 full records, about 360 GiB. A peer's feed of 1 MB/s passes that in under five days. Netty has no call that asks
for a key update, so the caller opens a second connection after 64 GiB, moves new calls to it once it is ready, and closes the first when its
calls have ended. Closing first would have failed those calls as `unknown-outcome`.

## Strict certificates

Python 3.13 checks certificates strictly, and ours had no key identifiers and no key usage. Reissuing keeps every key and each node's serial number. With new
serial numbers the old certificates would stay valid, and nothing in the folder would name them for a revocation.
