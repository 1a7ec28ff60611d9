# C151: a function whose child process printed was never answered

## Found by

A model that tested the core.

## How it showed

A function started a program with `ProcessBuilder.inheritIO`, and its call had no answer after 24 s.

## Cause

The process for functions (C93) talks to its node over standard input and output. It replaced `System.out`, but a child process inherits the descriptors themselves.

## Fix

The process opens both pipes again under other descriptors, and closes the standard ones, which then lead to `/dev/null`.

## Cost

What a child process or native code writes to standard output is dropped, and reading standard input fails. Standard error still reaches the node's log.

## Tests

`WorkersTest.aProgramThatAFunctionStartsMayPrintAndRead`, which failed without the fix.
