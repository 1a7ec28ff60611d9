# S26: a writer that was frozen through `credentials --revoke` saved a write of that certificate

## Found by

A model that read the command gave the lead, and a model that fixed storage reproduced it.

## How it showed

The only transactor was paused, and an application's certificate was revoked from another folder. After "Revoked" the application sent a write, and the transactor was woken. In one run of three it saved the write.

## Cause

S3 had closed this window for tokens alone. The woken writer still had its epoch, and read the call from its socket before it had heard the list.

## Fix

`--revoke` and `--replace` end as `token revoke` does: they wait until 3 s after the change, and raise the epoch unless the writer has confirmed.
A transactor whose list is older than 2 s asks the log group for it before it begins a term, so neither the woken writer nor a woken standby takes calls by the old list.

That left two windows: [S31](S31-prepared-call-and-revoked-certificate.md) and [S32](S32-woken-relay-and-revoked-peer.md).

## Cost

The commands take 3 s at least, and depose a writer that they cannot reach. A takeover with an old list waits for one more answer from the log group, 2 s at most, while it catches up. Not measured.

## Tests

`DirectoryTest.aWriterThatMissesARevocationCommitsNothingAfterIt` and `RevokedTokenTest.aTransactorWithAnOldListAsksBeforeItBeginsToWrite`.
