# C66. After `recover` gives up damage in a transaction that is already indexed, nothing can be written

**Found by** a model that tested the later fixes of the log. It is another form of L14.

**How it showed.** One byte of a lone member's last indexed transaction was flipped. After `recover` the log ended at 63 and the catalog at 64, and no writer could start. The 34 sound transactions after it were given up too, though the damaged one had a sealed copy.

**Cause.** The tail is trimmed by whole spans, so it begins with sealed transactions. `recover` compares the log's end with running nodes and not with the catalog, and nothing mends the tail from the sealed log.

**Fix.** A member whose log is cut below the point to which it was trimmed starts its chain at that point, if the hashes lead from there to its end. So it has no damage, and nothing is given up. If a recovery still leaves the log behind the catalog, `recover` skips to the last sealed transaction, as a restore does.

**Cost.** Such a member reads its journal once more at its start. Damage to a transaction that is sealed and not yet trimmed still costs those after the sealed log.

**Tests.** `DiskTest.damageToWhatHasBeenSealedCostsNothing`, `RecoveryTest.aLogThatEndsBeforeTheSealedOneGoesOnAfterIt` in audit; the check `recover_behind_the_index`.
