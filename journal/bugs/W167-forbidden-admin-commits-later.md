# An admin's write that was told `forbidden` committed later

## Found by

Three models, which tested the writer, the rights and a record of requests.

## How it showed

A keyed request with an admin's token was held up. Its resend got `forbidden`, the cause went away, and the first copy was then saved.

## Cause

`RefusalGuard.note` took every `forbidden` for a want of the admin role, and so let any admin's copy through.

## Fix

A refusal of an attempt that had the role binds admins too.

## Cost

After `forbidden`, an admin's request needs a higher `attempt`, as after any other refusal.

## Tests

`FinalRefusalTest.aCopyOfAnAdminsForbiddenRequestSavesNothingOnceItWouldBeAllowed`.
