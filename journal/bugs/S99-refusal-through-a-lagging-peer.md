# A peer that had not heard of rights repeated a refusal with a hidden value

**Found by** a model that tested the fixes of writes. Release 0.5.0 did not have it.

**How it showed.** A swap was refused before `rights enable`. Another caller's copy, through a peer that lagged, was told the value that the new policy hid from them.

**Cause.** Callers whom the peer does not describe share one hash, under which the reply passed for their own.

**Fix.** Under a policy such a caller gets no stored reply, and so is told `unavailable`. Only the look-up of a refused key does more work.

**Test.** `FinalRefusalTest.norThroughAPeerThatHasNotHeardOfThePolicy`. With the fix disabled it failed, since the copy was told the hidden value.
