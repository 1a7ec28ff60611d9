# L32: the only sound copy was struck off for two damaged ones

Found by a model that tested combinations of faults.

**How it showed.** One keeper of three was down, and one block was damaged on both others. `member remove` struck the first off, and that transaction was `corrupt`.

**Cause.** `RedundancyCheck` had a copy read only if exactly one was left. Two unread copies passed for sound.

**Fix.** For each segment that the node may hold, the other holders read their copies in turn until one passes. `can-lose` promises that a node may be wiped, so it does the same for what cannot be made again: the sealed log and the refused keys.

**Tests.** The two `theOnlySoundCopy...` tests of `RedundancyCheckTest`.

**Cost.** Removing a lost keeper reads its share of the store twice, spread over the others. A yes from `can-lose` reads its share of the sealed log once.
