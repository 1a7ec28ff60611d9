# Under a policy, every function ran again while all writes waited

## Found by

A model that tested the core as its users do.

## How it showed

With one unrelated fact withheld, a function of 2 s took 4.1 s and held another write up for 2 s.

## Cause

What a function had read was never compared again if it had read through its sender's rights.

## Fix

Its reads are made again through the rights that its sender has in its turn. One that now differs, or meets a hidden fact, has it run again.

## Cost

None.

## Tests

`ReadSetTest.underAPolicyAFunctionsResultHoldsUntilWhatItReadIsChangedOrHidden`, which failed before the fix.

In the finder's script on a real cluster, the call now takes 2.0 to 2.1 s and the other write waits at most 0.04 s, 6 times of 6.
