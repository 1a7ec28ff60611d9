# A peer of 0.4.0 hid why it refused `varve transact`

## Found by

A model that read the fixes of the writer.

## How it showed

With `--key`, a refused transaction was reported as `unknown field "attempt"`.

## Cause

The command sends a refused request again with a higher attempt, and reported the second reply.

## Fix

If the peer knows no attempts, the first refusal is reported.

## Cost

None.

## Tests

`ClientTest.aPeerThatKnowsNoAttemptsDoesNotHideWhyItRefused`.
