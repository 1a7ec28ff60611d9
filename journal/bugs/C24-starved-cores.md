# C24: on starved cores, attempts wait far past their limit, and writers are replaced with no fault
Status: open

## Found by

A model that checked a record of clients' calls against the promises.

## How it showed

With 17 processes on two cores, attempts were queued for 28 s, and a standby replaced a writer that had answered it 160 ms before.

## Cause

Attempts of one key go one after another, and each resend of a saved one waited for the log in its turn. A writer that is too starved to renew its lease for 1.15 s looks to its standby like one that is cut off from storage.

## Fix

Only the first part: a resend that waited behind a saved attempt gets its reply at once.

Left: the needless takeovers, and reads at a known basis that time out on starved peers. A longer wait for a writer that still answers its standby would end the first, but a writer that is cut off from storage would then not be replaced within 2 s. The writer would have to tell its standby whether members answer it late or not at all. Nothing was run on two cores.

## Cost

None seen. Not measured.

## Tests

`RetryTest.resendsThatQueuedBehindAKeyDoNotEachWaitForTheLog`. `TakeOverTest.aWriterThatAnswersButRenewsLateStays` shows what is left, and is expected to fail.
