# C58. Behind a relay that could not reach storage, reads of the default limit failed

**Found by** two of the project's own fault tests, when C7's fix made reads in Java obey their 5 s.

**How it showed.** `RelayRaceTest.aRelayThatCannotReachTheKeepersIsLeftAfterOneRead` and `RelayOverloadTest.aRelayDoesNothingForCallsThatItComesToAfterTheirDeadline` timed out.

**Cause.** A peer left a relay only once it had failed a read, which takes the relay 6 s. The read had ended by then.

**Tried and withdrawn.** The two tests' reads were first given 10 s and 60 s. That changed a fault test's limit and mended nothing, so both have the default again.

**Fix.** When a read of entities has waited 2 s, the peer puts it to the next relay too, one at a time. If that answers first, the peer turns to it, and its waiting reads follow.
Storage is never asked in this way, so slow relays cause no storm there. A peer whose every relay is slow still waits, which is C25.

**Cost.** At most one more call at a time from each peer whose relay is that slow, and a small object for each call. Not measured, and not tried at density.

**Tests.** Those two. The second now waits out the relay's deadline itself, since its read no longer takes that long.
