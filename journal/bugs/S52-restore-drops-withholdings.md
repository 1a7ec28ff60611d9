# S52: `restore --as-of` dropped later withholdings and policies in silence

**Found by** a model that reviewed the code for kinds of bugs. After such a restore, an auditor's old token read a card number that had been withheld.

**Cause.** Policies and withholdings are facts, and end at the fork. Tokens do not.

**Fix.** The check of the backup reads every transaction anyway. `LaterRights` sums what they assert and retract of rights after the fork. If the end has another policy, or withholds a fact from before the fork, `restore` prints those changes as a transaction, and refuses until it is given `--earlier-rights`.

Applying them unasked was rejected. A later policy may name attributes that the fork lacks, it may be the very mistake that is being undone, and the database would no longer end where `--as-of` says.

**Cost.** Such a restore needs one more option. Where a transaction asserted several values of an attribute, the printed `db/withhold` lacks the value, which must not reach a terminal's log.

**Tests.** `EarlierRightsTest` and `RevocationsTest.aRestoreThatWouldUndoAWithholdingIsRefused`.
