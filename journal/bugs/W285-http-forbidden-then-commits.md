# Over HTTP, a resend is `forbidden` and the first copy then commits

## Found by

A model that tested the clients.

## How it showed

A keyed write was held up before its last byte. Its resend with a read token got a plain `forbidden`, which the manual says settles the key. The first copy was then saved. Release 0.5.0 does the same.

## Cause

A peer turns such a token away unread, with the same code as the writer's verdict, so the key is never refused. W271 mended only the Python client.

## Fix

None has been tried, for lack of time. The bug is open.

## Tests

`LateRequestTest.oneWhoseResendWasForbiddenSavesNothing`, which is expected to fail.
