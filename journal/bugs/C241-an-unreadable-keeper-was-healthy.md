# C241: a keeper that could not read its segments said that it was healthy

Found by a model that tested the core.

**How it showed.** A node started with `segments/` unreadable. It served nothing, and its health was `ok`.

**Cause.** Health knew only of failed writes, and none was tried.

**Fix.** Health shows why the segments cannot be opened, until they can.

**Test.** `SickKeeperTest.oneThatCannotOpenItsSegmentsFailsItsHealthUntilItCan`.

**Cost.** None.
