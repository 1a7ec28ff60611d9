# W241: a function's write on a mistyped claim made a new entity

## Found by

A model that tested functions and rights on a cluster saw it once. The test below repeated it.

## How it showed

A function resolved a lookup ref and returned a `db/add` on the result. With a mistyped claim number the transaction succeeded, and the fact went to a new entity.

## Cause

`Db.resolve`, `lookup` and `entity` give -1 when they find nothing, and a negative number is a tempid.

## Fix

Once a read has given a call -1, that number is `invalid` as an entity in what the call returns, and in the calls that it returns in turn. A read that the writer only guessed at does not count.

Two other ways were rejected. Another constant, or an exception, would break every compiled function that tests for `Ids.NONE`. To refuse -1 from all functions would break those that never meet the doubt.

## Cost

A function that looks an entity up, and makes it under the tempid -1 if it is missing, must use another tempid. A repeated call's look-up that finds nothing takes a round trip to the writer.

## Tests

`FunctionReadsTest.whatWasNotFoundIsNoTempid` and `otherTempidsStay`. `AnswersTest.aLookUpThatFindsNothingCountsOnlyIfThisRunMakesIt` was written with the fix.
