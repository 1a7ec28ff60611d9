# C23: an Error ended a task unlogged, or was `unknown-outcome` on every try

## Found by

A model that read the code for kinds of fault, and one that tested the commands.

## How it showed

A function that threw a plain `Error` got `unknown-outcome` on every try. By reading, an Error ended a transactor's or an indexer's main task with nothing logged, hung later retries, stopped repairs, or was repeated by a follower with no pause.

## Cause

Loops caught only exceptions, or handed an Error to a future that nobody read. Preparation took any Error for a failure of storage.

## Fix

- Each round of a transactor, of its warm-up and of its sweep for retries runs in a task of its own, so an Error ends only that round, and is logged or reported.
- An Error in preparation, other than a stack overflow, ends the term, as one in the serial stage does.
- Whatever a function throws refuses its transaction. A failure of one of its reads is passed on as it is, even if the function catches it or wraps it.
- An indexer and a keeper's repairs go on after an unforeseen failure, and a follower pauses after one.

## Cost

A request that causes an Error in Varve's own code each time causes a change of writer each time.

## Tests

`ErrorTest` and `ExtensionTest.anErrorOfAFunctionsOwnIsARefusalButAFailedReadIsNoVerdict`. No test shows the changes to preparation, the warm-up, the sweep, the indexer or repairs.
