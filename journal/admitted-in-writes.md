# What became of the faults that were admitted in writes

| Row | Fault | Outcome |
| --- | --- | --- |
| D4 | Refused keys of silent keepers were deleted after a recovery | Fixed as [L41](bugs/L41-refusals-of-silent-keepers.md). While every copy of such a table is silent, its keys are still not known |
| G12 | Refused values outlived their time | Fixed as [S71](bugs/S71-refused-values-outlived-their-time.md), but for files that a member has given up |
| H5 | An old standby stopped writes after the first date | Fixed as [C210](bugs/C210-date-beside-an-old-standby.md), but for an old node that is down just then |
| H12 | A cold writer left outcomes unknown | Fixed for queued requests, as [C273](bugs/C273-refused-after-the-deadline.md) |
| H15 | A slow writer with few large requests stayed | Fixed as [C274](bugs/C274-slow-writer-with-few-large-requests.md) |
| B7 | A slow commit's line had a negative time | `SlowAnswersTest` covers a request that is prepared as it arrives. By reading, each stage's time is now taken after the one before |
| B7 | Exports lack `"policy": true` | No fault. That field warns of absent facts, and an export with a hidden fact is `forbidden` |
| B2 | A resend lost its first reason | Fixed as [C186](bugs/C186-refusal-expires-early.md), but for the two cases below |
| H10 | Writes are `unavailable` if every copy of a segment of refused keys is lost | Not attempted. It is past the assumed faults. A reader noted that giving the table up together with a fork would keep promise 10 |

## A lost segment of refused keys

That segment was the only record of which keys were refused, and up to which attempt. A late copy of a refused request and a new request then look the same, so a writer that saves one saves the other.
It must refuse both until a copy is back, as it does. A command that gives the table up would only let an operator accept that a refused payment may commit, unless it also forked the database.

## What is left of a resend's first answer

Neither of these was attempted. In both the request stays refused, and only the wording differs.

- A refusal of over 4 KiB is repeated with its code, reason and place, and without its values.
- If no keeper took a reply's secret before a failover, the resend gets its own error or `refused-before`. Waiting for a keeper would leave every refusal unanswered while keepers are down.
