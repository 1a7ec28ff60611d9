# How long rights are kept

## The problem

The manual promised that a withholding takes hold everywhere within five minutes. [S60](bugs/S60-views-outlast-the-lease.md) showed four ways round that.
The options below were judged by reading, and none was timed.

## What is kept

| Option | Verdict |
| --- | --- |
| End every kept value after five minutes | Simple, but it ends long reports on databases with no policy, since every HTTP call is a view |
| Take rights again at every read | A pull and the history beside it could disagree, and each read would pay for it |
| Renew everything | A stream's rows were found under the old rights. A scan that changes rights half-way gives a total that was never true |
| **Renew a value, and end what was worked out from it unless nothing can have changed** | Chosen |

Nobody can tell cheaply whether some record has moved. So under a conditional rule any transaction counts as a change.

## Sleep

Reading `/proc/uptime` for each call is too dear. The host's wall clock already follows a sleep, so the lease ends by that or by the timer, whichever is first.
A jump of the clock only ends it early, until the next answer from the log group. An answer to a question from before a sleep is dropped.

## Databases without rights

A peer that has not heard of rights cannot know that they are off, so the lease binds it too. The first design stopped there.
But a peer cannot catch up while an import runs ahead of it, or while the log's last transactions wait for a writer, and it would then have refused every HTTP read.
`varve rights enable` changes the access list first, so a list without that line renews the lease as well.
