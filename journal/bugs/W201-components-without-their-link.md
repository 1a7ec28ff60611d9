# W201: a narrow rule silently hid components unless it named their link

## Found by

A model that tested rights on a cluster.

## How it showed

A rule for `payment/*` with a condition on the claim's region summed the north's payments to nothing.

## Cause

Such a rule reaches a part only by a ref that the caller may read, and the manual did not say so.

## Fix

The manual states it, and `db/setPolicy` refuses a new rule that plainly means to reach parts and cannot. A rule that is already stored may be sent again.
Stopping only at excepted refs was rejected, since it would widen stored policies: the manual's nurses would see `note/*` beneath every other component.

## Cost

The refusal goes by namespaces. It misses a rule whose group reads some other component's ref, and it refuses one whose attributes of two namespaces lie on one entity, until that names a ref.

## Tests

`CoveredRecordsTest.aRuleThatCanReachNoComponentIsRefused`.
