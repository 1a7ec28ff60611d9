# C186: a wrong clock ends a refusal's ten minutes early

Open. [The record of 14e1d628](../record-14e1d628.md) found it four times, under faults of clocks.

A request got a `cas` conflict. Sent again 18 s later, it got `refused-before`, where the manual promises the same refusal for ten minutes. Both are true, and nothing was saved.

A writer dates its stored replies by its own clock. This one's was a year behind, so its successor found them expired.

The remedy would date them by the log's instants, which never go back. It was not built.
`FinalRefusalTest.aRefusalIsRepeatedThoughItsWritersClockWasBehind` is expected to fail.
