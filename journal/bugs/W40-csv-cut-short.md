# W40: over HTTP/1.0, a CSV answer that broke off looked whole

## Found by

A model that tested the clients.

## How it showed

With a row that failed, or a peer that was stopped or killed, a client of HTTP/1.0 got 200, a clean end and part of the rows. nginx speaks that version to its upstream by default.

## Cause

HTTP/1.0 has no chunks, so the end of the connection ends the body, and CSV has no last line of its own.

## Fix

From the head of an unchunked reply until its last byte, the socket lingers for no time, so any end is a reset, even that of a killed process. Such a close passes over TLS, which would announce a clean end. A stream of lines that has sent its error line still closes cleanly, so that the line arrives. Refusing CSV over HTTP/1.0 would have broken every report behind a default nginx.

## Cost

None. A TCP proxy that turns a reset into a clean end, between an HTTP/1.0 client and the peer, hides the sign. The manual says so.

## Tests

`CutShortTest`. The check `csv_cut_short`.
