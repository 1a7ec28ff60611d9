# Over HTTP, a resend is `forbidden` and the first copy then commits

## Found by

A model that tested the clients.

## How it showed

A keyed write was held up before its last byte. Its resend with a read token got a plain `forbidden`, which the manual says settles the key. The first copy was then saved. Release 0.5.0 does the same.

## Cause

A peer turns such a token away unread, with the same code as the writer's verdict, so the key is never refused. W271 mended only the Python client.

## Fix

A write with a key whose token lacks the role is `unauthorized`, with the reason `role`. That code settles nothing, as for an expired token. One without a key stays `forbidden`.
Someone with no role at all gets no memory for a body, so every write of theirs is `unauthorized`. The Python client still raises what it did.

| Not chosen | Why |
| --- | --- |
| Have the writer refuse the key | A reader could then have anybody's payment refused |
| `unknown-outcome` | A client that follows the manual would resend for ever |

## Cost

It is on the path of a commit: the role is compared after the body is parsed, so a reader's body is read. A program that expects 403 for a reader's keyed write gets 401.
The Python client of 0.5.0 raises `UnauthorizedError` there. A peer of 0.5.0 answers as before.

## Tests

`LateRequestTest.aResendWithoutTheRoleGetsNoVerdict` failed before the fix. `SignInTest.groupsGiveRolesAndThePersonIsTheAuthor` has the person with no role.
