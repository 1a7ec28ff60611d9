# W221: a parent's unlisted log was restored under its recovered child's name

**Found by** a model that tried to break the fix of [L37](L37-restore-ends-early.md). A backup was killed between its piece and its manifest, `recover` lost those transactions, and the child was backed up to the same place.

**Cause.** That fix guarded against a child's log after its parent's manifest, and not the reverse.

**Fix.** A recovered database's first backup refuses a place that has its parent's log past the fork. That may be the only copy of acknowledged transactions, so it is not deleted.

**Limit.** By reading, a put of the parent's that is held up past both the recovery and that check would still be followed.

**Cost.** The child then needs a new place, as it did if a manifest listed that log.

**Test.** `RecoveryTest.unlistedLogThatARecoveryLostDoesNotBecomeItsOwn`.
