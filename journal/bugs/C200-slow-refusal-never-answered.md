# A slow function that refused was never answered, and stopped all writes

## Found by

A model that tested the writer.

## How it showed

A function of 3 s that threw got `unknown-outcome` nine times, and each sending stopped other writes for 3 s. One that threw `UNAVAILABLE` ran 190 times.

## Cause

A verdict left no plan, so the function ran in each of four stages, and again for each resend. `Calls.refusal` passed on any code.

## Fix

A refusal that took over 50 ms is kept as a plan, and the serial stage only checks its reads. Resends get the stored reply, or in Java the verdict of the call that they waited behind. A function's own error that is no verdict becomes a `check` conflict.

## Cost

A slow refusal may rest on a database from shortly before its turn. That one is still later than the request's arrival.

## Tests

`SlowWorkTest`; `WorkersTest.aCodeForAPassingFaultRefusesItsTransactionToo`.
