# W312: a resend of a plain swap heard a conflict from before it was sent

## Found by

The fault harness, which reported seven false conflicts in one run on five busy cores.

## How it showed

A `db/cas` ended `unknown-outcome` after 5 s, and was sent again. The resend was refused with an `actual` that the register had held during the first attempt, and not since.
No write was lost, and the refusal was final, as it should be.

## Cause

A resend hears the verdict on a *slow* transaction, so that a function or a survey which outlasts its caller's time limit need not run again.
But the rules timed the step that runs predicates whether or not there were any. A thread that stalled there for 50 ms made a plain swap slow.

The first guess was that the checker was too strict, since it excuses such a resend over HTTP. It was right: these swaps have no function, and the manual's excuse does not cover them.

That run's record was not kept, so the stall itself was not seen. The signature was repeated instead, with each refusal held for 700 ms so that resends would meet one. Each row is one round of `--spare-storage`.

| Rehearsed plans | False conflicts |
| --- | --- |
| All counted as slow, as after a stall | 2, both on embedded peers |
| With the fix | None |

## Fix

A plan is slow only if a function, a predicate or the survey of a change to the schema ran. The checker is unchanged.

## Cost

None.

## Tests

`StalledThreadTest`, whose clock jumps by a second at each reading. It failed before the fix.
