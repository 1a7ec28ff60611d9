# C435: notes on a claim with a long history stall all writes

**It is open.** No fix has been tried. In 0.7.0 the notes stall too, and other writes were not measured.

## Found by

A model that tested the new [admission](../admission.md).

## How it shows

Two fields of one claim change 150,000 times, and then 100 writes in flight add notes to it. None is saved for 12 s or more. Other writes take 1 to 3 s, and one run had two takeovers.

## Cause

Each write decodes the claim's whole history for itself, in `Prefetcher.fetchHistories`. That comes before `FamilyLines`, which therefore does not bound it.

## What is left to try

One load for each family at a time, on a thread that can be preempted.

## Test

`notes_after_long_history.py`.
