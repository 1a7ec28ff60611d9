# W399: a call on a suspended machine paid after a conflict

## Found by

A model that tested the fixes of the clients, by reading.

## How it showed

In a test, Python's monotonic clock was stopped while another caller heard a conflict for the key. The call then sent its request anew, and paid. So did an import in the simulation.

## Cause

Python, `varve transact` and imports dated a call by the monotonic clock, which stands still in a suspension. So a later refusal seemed older than the call.

## Fix

The call is as old as the longer of the monotonic and the wall clock says. `Sleep` does that in Java.

## Cost

After a step forward of the wall clock, a running call or import can stop at a key that was refused within that much time before it. Sending it again goes on. A machine that stops both clocks is not helped.

## Tests

`FinalRefusalTest`, and `test_writes.py`. `varve transact` has no test of its own.
