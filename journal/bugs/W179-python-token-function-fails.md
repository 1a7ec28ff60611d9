# A failing token function hid a saved write in Python

## Found by

Two models: one used Varve as an adopter would, and one tried it with outside tools.

## How it showed

A write was saved and its reply lost. On the retry the token function raised, and `transact` passed that error on, with no key. Sent again, the payment was saved twice.

## Cause

The function was called outside all handling, and `Write` caught only `VarveError`. It also noted its doubt only after a failure that it knew.

## Fix

A failure of the function is a passing `UnavailableError`. The doubt now starts before a copy is sent, and only a failure known to save nothing takes it back. Any exception during doubt becomes `UnknownOutcomeError`. An interrupt stays what it is, with the key in a note. The new test also showed that an old refusal was reported as the verdict if the token was refused at the inquiry. That is now `UnauthorizedError`.

The resend had a trap of its own: a used-up generator was saved as an empty transaction under the key. An empty iterator is now refused, unless it is a generator that has not finished.

## Not chosen

Remembering the data of each doubtful key would not cover a retry after `UnavailableError`, and would grow without a bound.

## Cost

A token function that always fails takes `retry_for` to say so. An empty `map` or `filter` must be made a list.

## Tests

`test_outcomes.py`, which fails a write at each step in each way.
