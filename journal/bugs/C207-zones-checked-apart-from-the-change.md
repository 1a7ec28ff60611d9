# C207: `member` commands put a majority of the log in one zone

Found by a model that tested storage.

**How it showed.** A `member replace` after a `recover`, and two `member add --log` at once, each left most members in one zone and exited with 0.

**Cause.** The zones were checked beforehand, against a guess at the new list. The guess left out the heir of a member that had been given up, and any other command.

**Fix.** They are also checked inside the change, on the very list that is proposed. The same goes for a keeper's departure.

**Test.** `GroupChangeTest.aCheckSeesTheListThatAnotherChangeHasLeft`.

**Cost.** None.
