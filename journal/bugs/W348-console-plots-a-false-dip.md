# W348: the console's plots showed a false dip, a false spike and a false bound

## Found by

A model that tested the console in Chromium.

## How it showed

Under a steady 50 reads a second, freezing a standby indexer gave 52, 18, 50, 50, 147, 50. A read of 30 s was shown as "16,384 ms or less".

## Cause

A sample was dated when the survey's reply came, which is 2 s after the counters were read if any node is silent. The last bucket of waits has no upper bound, and the page gave it one.

## Fix

Each node reports `uptimeMs` with its counters, and its rate is over its own clock. The last bucket reads "over 8,192".

Dating a sample when it is asked for was not enough: a node that is paused counts late. That date serves only for nodes of 0.7.0, and across a change of writer.

## Cost

One more field in `/health` and `/v1/cluster`.

## Tests

`editor.test.js`, "steady traffic is plotted flat however late a survey is".
