# C1: one legal transaction ran each transactor out of memory

## Found by

A model that tested the writer, and one that tested under stress.

## How it showed

A short request that changed 2,000 claims with documents, or retracted one with 576 MiB of them, ended the writer, and its resend ended the standby.

## Cause

Preparation fetched every family of a plan at once. Retractions were counted by number, and their bytes only once all were in hand. A plan kept every value that it had read until its turn.

## Fix

Families are fetched 32 at a time (see C38). Retractions are counted in bytes as they are found. A plan keeps at most 128 KiB of stored values, and 192 bytes for each operation. A rehearsal that would retract more than that stops, and leaves the work to the serial stage, which has one transaction at a time.

## Cost

A transaction that retracts far more than it says is worked out in the serial stage, where it may have to read storage while others wait. Not measured.

## Tests

`EffortTest.retractionsAreTooLargeBeforeAllOfThemHaveBeenRead`, `aShortRequestDoesNotWaitForItsTurnWithLongValuesInHand`, and `RetryTest.aWideRequestIsFetchedForInSlices`. The checks `wide_update`, `wide_transaction`, `large_retraction` and `documents_writer`.

## A peer that exited

A peer once exited beside `wide_transaction` on very busy cores, and its log was not kept. That did not repeat in three runs on three cores: as it is, with the relay stopped, and beside a compiler. The last two then read the changed entities through both peers.

In each, the peers went on without their relay. In the third, their heaps of 416 MiB held up to 308 and 282 MiB after a collection, though only 101 after the one full collection. So running out of heap is neither shown nor ruled out.
