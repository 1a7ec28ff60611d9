# C257: the transaction that `restore --earlier-rights` printed was `invalid`

**Found by** a model that tested the operator's tools. A withheld value was one of two that its transaction had asserted.

**Cause.** The operation left out which of them it was.

**Fix.** It then gives the value, from the backup's log. The command also says what must come first: `rights enable`, or attributes that the policy names and the fork lacks.

**Cost.** Such a value is printed, to somebody who holds the backup.

**Tests.** `EarlierRightsTest.itNamesAWithheldValueThatIsOneOfSeveral` and `itSaysWhatTheOperationsNeedThatCameLater`.
