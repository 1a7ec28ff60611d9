# C254: a starved peer blamed its last relay for a time-out, and read storage

Found by `StarvedPeerTest.aKilledRelayIsLeftForTheOtherAndNotForStorage`, once other fixes had shifted the order of events in its second seed. The test is unchanged.

**Cause.** A call of a read with a long limit ends after 10 s, and that time included the peer's own pauses. The relay then counted as failed. With the other one dead, the read went to storage.

**Fix.** A peer that has lately been held up for over a second sends the call again without blaming the relay. The read's own limit still ends it.

**Cost.** Such a peer stays longer with a relay that is really slow. No other read takes this path.
