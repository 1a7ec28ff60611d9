# One `Host` for time, threads, network and disk

## Problem

The faults that break a database are orderings: a reply that lands after a restart, a fetch that lands
after its novelty was dropped. Tests on real processes meet those rarely and cannot replay them. So the
real code has to run under a seeded scheduler. But much of Varve is naturally blocking: a pull walks a
tree, a merge streams, a query joins.

## Options

These were weighed on paper. Only the third was built.

1. **Sans-I/O state machines everywhere**, as in etcd's raft. Right for the acceptor, and its rules
   are written so. For pull, merge and Datalog it would turn every loop into a hand-made coroutine.
2. **Simulate only the protocols**, with fakes for the index and caches. The races that the design
   worries about most are in the caches, so this would leave them out.
3. **Let code block, but only in `Host.await` and disk calls.** In production those park a thread. In
   the simulation they suspend a fiber, and one fiber runs at a time.

## Choice

The third. It costs four rules, listed on `Host`, and an ArchUnit test holds the ones that a tool can
see. The embedded database falls out of it: the same storage node, transactor, indexer and peer run on
a `LocalNetwork`, so there is no second, simpler engine to keep right.

The network offers only request and reply. A call fails in one of two ways, and the difference is what
lets a peer say "certainly not saved": `UNAVAILABLE` if no byte of the request was sent, and
`UNKNOWN_OUTCOME` otherwise.

Every connection is mutual TLS, on loopback too. The alternative was plain sockets on loopback and TLS
elsewhere. That makes two paths, of which tests would mostly run the one that production does not, and
leaves local ports open to any user of the machine. Certificates carry no expiry, because the clock
faults that Varve must ride out would otherwise cut a node off. The price is that withdrawing
credentials means a new authority.

## What the simulation cannot see

Data races between real threads, since fibers never overlap. The tests with real threads and the
fault runs on real processes are there for those.

## Wrong guesses

- `Position.max` first returned whichever position was further on. A partial batch, or one read from
  the sealed log, does not know whether the database has gone live, so a reader could forget that it
  had. It now takes the maximum of each field.
