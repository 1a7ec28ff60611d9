# Proving the release of 0.7.0

The promises are those of [0.5.0's entry](upgrade-to-0.5.0.md): all that a release stored opens whole, and a rolling upgrade loses nothing. Everything here ran on three cores of a busy machine.

## The rolling upgrade

`rolling_upgrade.py` took 13 processes from 2f0ff918 in the changelog's order. Its load is about 30 writes and 120 reads a second, so it says nothing about an upgrade at the full load, or with a fault.

| Upgraded to | Writes | Reads | Failed, lost or wrong |
| --- | --- | --- | --- |
| f57bb24e, with a draft of C350's second fix | 5,450 | 22,195 | None |
| 65990813 | 5,519 | 20,767 | None |

## Earlier releases

The fixtures of d7c420f, 9a3851a, 27db993 and 8a3900f3 were written by those very commits. Those of 0.5.0 and 0.6.0 were made hours before their releases, and 42 and 90 source files changed meanwhile.
So e433ccbf and 2f0ff918 each made an embedded database and a cluster again, with their own makers. All four opened whole under the fixtures' tests. They were not kept, since the clusters take megabytes.

## The new fixtures

- The cluster has each kind of constraint, with a transaction that must break it, and extracts. No fixture had an extract, though the next one goes on from its manifest.
- Sealed values have fixtures of their own, since only they need PostgreSQL. One hold is missing from the dump on purpose, so that its signature in Varve must still be accepted.
- Refusals have no words now, so it takes thousands to make a table of keys. Sent one at a time, they left 25 MB in a member's journal. Sent 125 at a time, the whole fixture has 11 MB.
- The first try failed at `recover`, which found no majority just after a member had started. A timed check was filling the same cores. It did not recur in the two later runs.

The tests prove the answers, and not that a relay or a writer used its saved file. Either may pass over one.

## Known issues that were left

| | Why |
| --- | --- |
| [C316](bugs/C316-merge-of-wide-texts.md) | A merge would have to hold fewer copies of a value |
| [C319](bugs/C319-console-reload-loses-token.md) | The one fix that keeps S87 is a service worker |
| [C321](bugs/C321-python-stream-over-hidden-facts.md) | A stream would need a sign of life, which today's Python client would misread |
