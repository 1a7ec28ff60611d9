# W111: a since view showed earlier facts to `since` and `diff`

**Found by** a model that tested the Java interface.

**How it showed.** `db.since(2).since(1)` had the facts of transaction 2, and so had a diff on `db.since(2)`. A history on that view had not.

**Cause.** `since` replaced the view's bound, and `diff` did not look at it.

**Fix.** Both keep to the later of the two bounds, as a history does.

**Cost.** None.

**Tests.** `LineageTest.aSinceViewShowsNothingEarlierByAnyWay`.
