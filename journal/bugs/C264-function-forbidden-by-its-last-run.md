# C264: a function was forbidden by what its last run had read

## Found by

A model that tested functions on a cluster. No release had the bug.

## How it showed

A function summed a claim's payments. After an admin had moved the payment to another region, the same call was `forbidden`, though it now read nothing hidden.

## Cause

The writer sends along the answers to what the last equal call read. Since [W171](W171-checks-with-hidden-facts.md), a read that meets a hidden fact decides the transaction, and these guesses counted as reads.

## Fix

A guess that fails leaves no mark on the transaction, whether it met a hidden fact or a fault. If the function does make that read, it is refused then.

## Cost

None.

## Tests

`AnswersTest.norDoesOneThatOnlyTheLastRunRead`.
