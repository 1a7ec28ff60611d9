# W126. A scan for a `t` that no transaction can have was empty

**Found by** a model that tested the HTTP server.

**How it showed.** `datoms` with a date in epoch nanoseconds as its fourth component, or a negative number, gave no facts and status 200.

**Cause.** W115 covered the fields that are moments. The component was only compared with each fact's number.

**Fix.** It is `invalid`, in Java too. Exports, `db/unchangedSince` and every moment over HTTP were read, and refuse such a number already.

**Cost.** None.

**Tests.** `ApiTest.badInputIsNamedAndUsesNoNumber`.
