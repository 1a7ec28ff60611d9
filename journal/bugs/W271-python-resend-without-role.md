# A Python resend without the write role looked like a refusal

## Found by

A model that tested the clients, by reading. The fixer reproduced it.

## How it showed

After `UnknownOutcomeError`, a resend with a read token raised `ForbiddenError`, while the first copy was still held up and could commit. If the role went between two steps, it raised an earlier attempt's `ConflictError`.

## Cause

A peer turns such a token away unread. The client took that for the outcome unless this very call was in doubt.

## Fix

With a caller's key, `forbidden` counts only once an inquiry shows that the writer refused that attempt. Otherwise the outcome is unknown, with the refusal as its cause.

## Not chosen

Remembering doubtful keys would not cover another process.

## Cost

A read token that gives a `key` gets `UnknownOutcomeError`, even if the key is new. A peer with a lower limit on bodies would say `too-large` unread, but there is none: every peer runs with `ServerConfig.defaults()`, and no setting changes it.

## Tests

`test_a_resend_without_the_role_settles_nothing`. `test_the_three_roles` shows that a policy's refusal stays `ForbiddenError`.
