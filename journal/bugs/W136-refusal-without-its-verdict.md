# W136: a resend got `refused-before` in place of its own refusal

## Found by

The independent checker of clients' requests, in the group `sizes`, as two `FALSE_CONFLICT`s. The model that merged the fixes ran it.

## How it showed

Writes had stalled for about 12 s, and the writer was killed just after they resumed. Two requests had heard only `unknown-outcome`. Sent again unchanged, each got a `conflict` with the reason `refused-before`. Neither was saved.

## Cause

Inferred from the record, and reproduced in a test. Both named a claim that did not exist yet, so the first writer had refused them. After a burst of refusals it stores the whole list of refused keys, and did so before their verdicts.
Killed between the two, it left a successor that knew of the refusals, and not what they had said.

## Fix

Verdicts are stored first there too.

## Cost

None.

## Tests

`RefusalsTest` ends the writer after each of its writes, and failed without the fix.
