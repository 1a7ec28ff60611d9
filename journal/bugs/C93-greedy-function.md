# C93: a function that fills the heap ends both transactors
Status: open

## Found by

A model that read the writer's handling of errors.

## How it showed

A transaction function asked for an array of 16 GB. The writer exited, its peer sent the transaction to the standby, and that exited too. Nothing was lost.

## Cause

Functions share the transactor's heap, and nodes run with `-XX:+ExitOnOutOfMemoryError`. The code that turns a function's `OutOfMemoryError` into `overloaded` is never reached on a node.

## Fix

Not tried. Without that flag one large allocation would fail alone, but a function that grows step by step would make any thread fail, and leave a node half alive. A true fix runs functions in a process of their own.

## Tests

The check `greedy_function`, which is expected to fail.
