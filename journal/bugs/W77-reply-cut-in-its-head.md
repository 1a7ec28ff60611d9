# W77: a command took a reply that broke off in its head for an empty answer

## Found by

A model that failed the printing commands at every step.

## How it showed

If the connection closed after `HTTP/1.1 200` and before the length, `pull`, `history`, `diff`, `query`, `log` and `query --csv` printed no answer,
and exited with 0. It was seen only against a mock of a peer.

## Cause

`HttpURLConnection` takes the end of the stream for the end of the head, and then for that of a body with no length.

## Fix

A successful reply must have a length, or come in chunks. Any other counts as a broken connection.

## Cost

None.

## Tests

`EveryStepTest`, which cuts the replies of nine commands at every byte, and fails their output at every byte.
