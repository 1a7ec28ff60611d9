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
2. **Simulate only the protocols**, with fakes for the index and caches. The races that
   matter most are in the caches, so this would leave them out.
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

## Which TLS

Peers that started cold under full load fell seconds behind, and one had a network thread that could
not keep up. The JDK's AES-GCM is fast only once the JIT has compiled it, so that was a suspect. Both
were measured in a fresh JVM sized to two cores, as the CPU time of both ends' network threads for one
call. Three runs each, alternately, on a machine at a load average of about 65:

| µs a call | JDK | BoringSSL |
| --- | ---: | ---: |
| The first 200 replies of 42 KB | 3,411–3,760 | 1,488–2,634 |
| The next 800 | 533–993 | 463–575 |
| The next 8,000 | 286–334 | 202–276 |
| 500 bytes, warm | 66–108 | 50–104 |
| 42 KB, warm | 205–252 | 146–180 |
| The whole process, in seconds | 24.7–29.2 | 17.8–20.9 |

BoringSSL ships. It adds 6 MB of native libraries to a peer that already carries zstd's. The guess was
that cold encryption would be ten times dearer and would explain the slow start. It is about twice, and
only for the first 10 MB or so. In a profile of a peer 40 s after a cold start, the JIT compiler itself
took 39% of the CPU and the collector 20%.

## What the simulation cannot see

Data races between real threads, since fibers never overlap. The tests with real threads and the
fault runs on real processes are there for those.

## Wrong guesses

- `Position.max` first returned whichever position was further on. A partial batch, or one read from
  the sealed log, does not know whether the database has gone live, so a reader could forget that it
  had. It now takes the maximum of each field.
