# W114. A cursor overrode an earlier asOf

**Found by** a model that read the HTTP server's code.

**How it showed.** A history or a query with a cursor and an earlier `asOf` gave facts from after that `asOf`. So did a Java value that had been cut.

**Cause.** A value went forward to a cursor's basis, which a peer that lags must do. It did not know whether its end was the peer's or the caller's.

**Fix.** Only a peer's newest value goes forward. On any other a later cursor is `invalid`. A cursor that is earlier than `asOf` keeps its basis, as the manual says.

**Cost.** None.

**Tests.** `ApiTest.aCursorShowsNothingThatIsLaterThanAsOf`.
