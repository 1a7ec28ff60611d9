# W115. A date in epoch nanoseconds gave an empty answer

**Found by** a model that read the HTTP server's code.

**How it showed.** With `since` or `from` as 1716163200000000000, a scan, a history or the log was empty, with status 200. Seconds, milliseconds and microseconds are waited for as numbers, and are `not-ready`.

**Cause.** Any number that no transaction can have meant "no end".

**Fix.** Over HTTP only the largest long does, which commands send. Any other such moment is `invalid`. Java is unchanged: there a date is an `Instant`, and these parameters take only numbers.

**Cost.** None.

**Tests.** `ApiTest.badInputIsNamedAndUsesNoNumber` and `pagesTheLog`.
