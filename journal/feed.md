# The feed is pulled

## Problem

Every peer must take in every transaction: about 1 MB/s each at 3,000 tx/s, for at most 3% of a core.
Most of that cost is waking up, not bytes. Yet a read of a write just made on another peer wants it
within a few milliseconds. And one slow peer among 500 must hold up nobody.

## Options

1. **Push, on a timer.** The relay keeps a queue for each peer and sends a batch every few
   milliseconds. One message a batch. But it needs flow control, a bound on each queue and a way to
   resume, and one interval has to suit both the idle peer and the one that is waiting.
2. **Pull, with the request held until there is news.** Two messages a batch. The request carries the
   position, so the server keeps nothing about its followers, and a gap cannot arise unseen.

Only the second was built. The first was judged on paper.

## Choice

Pull, because the follower then sets its own pace. It asks every 30 ms (at first 15: see `read-path.md`), and at once when a read or an
acknowledgment is waiting. So the cost of following and the wait for one's own write are no longer one
knob. A server that has failed, one that has been left behind and a gap are all met the same way: ask
someone else, and last of all the log.

## Relays that follow relays

A frame of the standard load is about 490 bytes. With 20 relays, a standby and three log members the writer sends each 24 times: by arithmetic
35 MB/s at 3,000 tx/s, 106 in a threefold burst and 353 at 30,000, on a link of 145. A fixed tree would add a hop to every commit, since a peer
acknowledges only what it holds. Compressing would not be enough for 30,000, and was not tried. So each relay measures the feed, and past
48 MB/s for all relays only three stay with the writer, which then sends 103 MB/s at 30,000. No message changed. This has run only in simulation.

## What failed

- **Late replies were thrown away.** A request timed out after 400 ms and the follower turned to the
  next server. On a starved machine peers fell seconds behind at a cold start, and reading the code showed
  why that could feed on itself: a follower that is behind gets replies of 1 MB, the slowest kind, and
  asked for each again elsewhere. It now turns to the next server but keeps listening to the last.
- **A peer's own write could be missing from its newest basis.** An acknowledgment waited a second for
  its transaction to come down the feed, and then was passed on anyway. The first fault run under load
  recorded 244 reads that then missed it. The newest basis now waits for the highest number that the
  peer has acknowledged, or is refused.
