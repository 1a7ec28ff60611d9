# C272: in a group of two, writes stayed stopped after a slow clock was set

Found by a model that tested failing nodes. The fix of W173 caused it, and no release had it.

**Cause.** A member followed a large step only if a quorum showed that time, and it was in every quorum.

**Fix.** A member of two goes by the other. In larger groups it still does not count itself, or one member that booted with a wrong time would convince the rest.

**Test.** `ClockWatchTest`.
