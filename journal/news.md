# The news

## The problem

A peer with relays hears which keys have changed, and so knows which of its cached claims are still current. Three things were wasteful:

- An idle peer asked 32 times a second. For 500 peers that is 16,000 calls a second, and a small machine answers 30,000.
- Every peer heard of every changed key. An earlier count had put that at 58 KB a second.
- A read of a write from another peer made two calls: one to wait for its t, and one for the claim.

A commit must still be visible on every peer within 50 ms.

## When to ask

`db()` fixes its t before the peer knows what will be read. So a peer that has heard nothing lately must ask before `db()` returns.

| Option | Outcome |
| --- | --- |
| Poll every 30 ms | As before |
| Leave the value's t open until its first read, which then brings it | Not built. A value that was taken before a write could show that write |
| **Ask when a newest read finds the news old** | Kept |

News of 30 ms starts a poll in the background, and from 40 ms the reader waits for it. A busy peer gets the news with its replies. At 137 random calls a second, a gap of 40 ms
should meet 0.4% of its newest reads. **The price falls on a quiet peer: each of its newest reads takes one more round trip,** even for a cached claim.

These are four idle peers at 3,000 tx/s, from [`ManyPeers`](experiments/relay-cost/ManyPeers.java). The old build's three turns came after the new one's, and neither JVM was fully compiled.

| A peer's second | Before, `48d812ae` | After |
| --- | --- | --- |
| Polls | 32, by its pace | 1 |
| Bytes sent | 1,114, 1,089, 1,103 | 77, 78, 74 |
| Times that its threads woke | 78, 75, 75 | 16, 16, 15 |
| Their processor time, ms | 20.3, 16.8, 18.2 | 3.8, 3.7, 3.4 |

**The aim of two calls a second is met only for the relays.** By their paces, a peer also asks two relays for their load every 6 s, and the log twice a second, for its own health and for revocations.
Five of the wakings are the lag detector's timer, which also tells a peer that it has been paused. A subscriber still polls without a rest.

Two guesses were wrong:

- **That every reader with old news should wait.** Under overload replies are slow, so the news is always old, and the simulation's reads waited 10 ms only to be refused.
  Now nobody waits while a fetch that asked in time is under way, or while the peer is shedding reads.
- **That a poll a second would often fall behind what the relay can list,** and so need a ring of changes. None of 96 idle polls did, so there is no ring.

## What to send

[Both remedies](experiments/news/remedies.patch) were built, on `d7a1bd6b`.

- *Held keys.* Each request names the keys that the peer has cached since its last. The relay keeps a Bloom filter for each peer, and lists only the changes that pass it.
- *Check by t.* No keys are listed. A newest read asks whether its claim has grown, and the reply vouches for the claim's parties too.

Each had its own relay, and they took turns. Peers made 160 reads a second, with caches of 8 MiB for 20,000 open claims. Whole claims were checked in the first row's run.

| | All keys | Held keys | Check by t |
| --- | --- | --- | --- |
| Fetches a read, at 1,000 tx/s | 0.76, 0.80, 0.78 | 0.79, 0.77, 0.75 | 0.83, 0.84, 0.84 |
| The same, at 1,900 to 3,100 tx/s | 0.81, 0.80, 0.80 | 0.81, 0.81, 0.82 | 0.87, 0.85, 0.85 |
| Relay's network threads, µs a read, in that run | 363, 296, 286 | 282, 270, 224 | 292, 241, 273 |
| Peer's reading threads, µs | 301, 195, 208 | 254, 199, 179 | 219, 186, 191 |
| Bytes sent a read | 90, 88, 87 | 108, 101, 109 | 79, 76, 76 |
| Bytes of changed keys a read, at 3,000 tx/s | 164, 164 | 14, 18 | None |
| KB that an idle peer receives a second | 27.2, 27.1, 27.0 | 5.4, 4.9, 4.7 | 3.5, 3.6, 3.5 |

The times fell from turn to turn as the JVMs compiled, and all keys always went first, so they do not rank the three. In a profile, listing all keys was 0.5% of the relay.

**Neither remedy is kept, because the news is smaller than was thought.** It is one key for each transaction, and 4% of the 4.4 KB that a read receives.

- Held keys is the better of the two. It saves 3% of a read's bytes, for a list in each peer and a filter in each relay that must agree through every failover and hedge. A mistake there is a wrong answer.
  It would pay at ten times the writes, or with many idle peers behind a narrow link.
- Check by t trades those bytes for 6% more calls. No cached claim could then be read at the newest basis while the relays are away.

## A write that is read on another peer

| Option | Outcome |
| --- | --- |
| `db(atLeast(t))` returns at once, and the first fetch waits for t | Not built. That call promises to wait, and to refuse a number that is never reached |
| **The call that waits for t brings the families that t wrote** | Kept |

The peer indexes those families by their unique values, so the pull that follows is answered from its cache. `NewsTest` counts one call.
The guess is wasted on a reader who presents a new t and then reads something else. So it is limited to 8 families and about 256 KiB, from memory, and is not made for the peer's own writes.

## The deadline stays out of the wire's header

Only relays read a call's age, and it is on the relay's clock, which a peer learns by asking for the load. In the header it would replace one small codec.
But storage nodes and transactors of `8a3900f3` must still be called during an upgrade, so every connection would need to agree on a version first. That adds more than it deletes.

Five calls without a deadline, which no peer of this release made, are deleted. A peer of `8a3900f3` turned from a new relay to storage, and read its writes there.

## The simulation

Seeds 1 to 300 broke no invariant at `1f96d526`. `NewsTest` shows a commit to a reader and to a subscriber within 50 ms. That was not timed on a quiet machine.
