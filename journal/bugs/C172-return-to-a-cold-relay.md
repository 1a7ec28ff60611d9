# C172: reads fail when a peer returns from storage to a cold relay
Status: fixed. It was never released.

**How it showed.** On three full cores, both relays were killed, and came back with no files. The peer had read storage without a failure. After its return, 747 of 2,500 reads failed.

**Likely cause.** The peer gave a loading relay all its reads, and tried storage only for a relay that was idle. This was not traced.

**Fix.** While storage keeps answering first, a call that a loading relay has left for 50 ms is made there too.
`PeerOverloadTest.aPeerThatReturnsFromStorageGivesARelayOnlyWhatItServes` covers the return, though its relays are stuck rather than loading.
On real processes, two repeats failed none of 4,000 reads, and the slowest took 0.8 s. But three repeats without the fix, on freer cores, also failed none. Their slowest took 1.8 to 4.2 s.

**Cost.** Up to eight reads at a time are made twice.
