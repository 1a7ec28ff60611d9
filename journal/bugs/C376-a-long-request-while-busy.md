# C376: a long request with a withholding or a quick function was never saved while anybody wrote

## Found by

A model that tested the write path.

## How it showed

A withholding of 20,000 facts, and 60,000 entities with one call that raises a busy counter, were `overloaded` after 3 s.

## Cause

A withholding's plan held for no later transaction. A turn never planned a request of over 256 KiB again, and the time to read it counted as its functions'.

## Fix

A withholding's reads are noted, as a function's are. A long request that has been prepared once is planned again in its turn if it must be, and only its calls have to be quick. [The design](../stale-reads.md) has more.

## Cost

Other writes wait while such a request is read again, as they do while its rules run.

## Tests

`LargeRequestTest.manyFactsAreWithheldBesideOtherWrites`, `BesideOtherWritesTest.aLongRequestWithAQuickFunctionIsSaved` and `long_request_never_saved_while_busy.py`.
