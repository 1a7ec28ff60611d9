# C163: small faults of HTTP and the console

**HTTP.** A target in absolute form is accepted. Replies have `Date`. A transfer coding other than `chunked` is refused, and the connection closed.
The status is 400, like that of other malformed requests, where RFC 9112 suggests 501. Test: `FramingTest`.

A request without `Host` is still answered, although the RFC says to refuse it. Varve never reads that header, so refusing would break working clients and guard nothing.

**The console.** Records are named under `:keys` and `distinct`. Arrow keys queue. Dates in the wrong order are refused. A former number and a link that was cut short each say so.
Reads is offered only to an admin, for which there is now `GET /v1/token`. A new tab gets the token from an open one, and signing out signs all of them out. Compare fits a phone. Tests: `browser.test.js`.
