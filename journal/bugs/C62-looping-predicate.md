# C62. A predicate that never returns stops all writes for 30 s at each call
Status: open

**Found by** a model that tested the fixes of the writer. It is what C10's fix leaves.

**How it showed.** After one `db/ensure` of a looping predicate, the next write was saved 30 s later.

**Cause.** Predicates run only in the serial stage, which waits out the whole limit on calls. A looping function is caught in preparation.

**Fix.** Not tried. Predicates could run in the rehearsal too.

**Tests.** The check `looping_predicate`, which is expected to fail.
