# C62. A predicate that never returns stops all writes for 30 s at each call

**Found by** a model that tested the fixes of the writer. It is what C10's fix leaves.

**How it showed.** After one `db/ensure` of a looping predicate, the next write was saved 30 s later.

**Cause.** Predicates run only in the serial stage, which waits out the whole limit on calls. A looping function is caught in preparation.

**Fix.** Predicates run in the rehearsal too, on a frame with a stand-in for its author and instant. One that overruns there refuses its transaction, which then never runs in the serial stage. As with a function, one that loops only on a state that the rehearsal did not see still holds that stage for 30 s. So does one whose rehearsal ends early: at a refusal that later goes, or at a large retraction. `db/ensure` is not tried ahead beside a change to the schema.

An import's predicates cannot be tried ahead (C95). The serial stage waits a second for them, and then sets that import aside while they run on. If they overrun, the transaction is refused. If they end, it is judged again with the whole limit. An importer begins another session after 20 s, and that shares the same try. Before, it never heard the refusal, and stopped writes again with each session for three minutes.

**Cost.** Each predicate runs twice, and in an import only one that takes over a second. A looping one in an import holds other writes up for that second. Not measured.

**Tests.** `FunctionTest.aPredicateThatNeverReturnsHoldsUpNobody`, `ImportTest.aPredicateThatNeverReturnsHoldsUpOthersForASecond` and `oneThatIsOnlySlowKeepsItsPlace`. The check `looping_predicate`.
