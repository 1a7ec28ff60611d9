# C267: under a policy, every function ran again while all writes waited

## Found by

A model that tested functions and rights on a cluster.

## How it showed

With one unrelated fact withheld, a function of 2 s took 4.1 s, and a write to another claim waited 2 s.

## Cause

A function's reads were never tried again on a view with rights, so its result held for no later database.

## Fix

They are tried on the sender's strict view of the later database. A fact that has become hidden fails that read, so the function runs again and is refused.

## Cost

In its turn, such a transaction repeats its reads and no longer its function.

## Tests

`ExtensionTest.underAPolicyAPlanHoldsUntilWhatItReadChangesOrIsHidden`.
`ReadSetTest.underAPolicyAFunctionsResultHoldsUntilWhatItReadIsChangedOrHidden` failed before the fix too.

In the finder's script on a real cluster, the call now takes 2.0 to 2.1 s and the other write waits at most 0.04 s, 6 times of 6.
