# W245: after a killed `rekey`, a sound checkpoint was called corrupt

**Found by** a model that read the code. Killing the real command at its third rename then showed it.

**Cause.** The public half was replaced before the secret half, so indexers went on signing with a key that `checkpoint.pub` no longer named.

**Fix.** The new secret is first written beside the old one, and signs from the moment at which its public half is in place. The next `rekey` finishes the move. The other order of renames would only have swapped the two halves' parts.

**Cost.** Each signature looks for one more file.

**Test.** `SigningKeyTest.aRekeyThatStopsBetweenItsHalvesLeavesThemMatching`.
