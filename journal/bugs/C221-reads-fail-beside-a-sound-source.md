# C221: reads failed although another relay or storage could answer

## Found by

A model that reviewed the code, by reading.

## How it showed

`SoundSourceTest` was written first. Each of two relays is silent, cold, crawling, stuck or failing, and reads step up from 50 to 400 a second. Reads failed in 16 of its 30 cases, and in the worst nearly all of them.

## Causes and fixes

| Cause | Fix |
| --- | --- |
| A relay's answer freed the turns of reads of storage, so their bound of 32 did not hold | Only calls of relays can be overtaken |
| Any movement excused a relay that lagged | It must reach what the log had. The log is asked only once the position lags the peer's clock, so a healthy peer makes no more calls |
| A failed hedge or read of storage was kept, and its failure thrown later | Another is made |
| Storage was asked only beside an idle relay, for eight reads at a time, and from the budget of retries | It is asked at three fifths of the read's limit, whatever the relay does, with all 32 turns |
| A relay's refusal was passed on once the budget was spent | Storage is asked, unless it is jammed too |
| An offered query passed on its relay's failure | That is a decline |

The wary mode is deleted. It did three jobs:

- It sped up a read's later fetches. The share is now one of the whole read, and a nested deadline keeps the start of the outer one.
- It let storage take what a loading relay refused. That now holds always.
- It covered a return from storage to a relay that serves nothing. A peer now returns only to one that has taken an empty read.

## What failed

- With the fixes of the table alone, 16 cases still failed a few reads each. A read waited for a younger read's fetch of the same key, which had more time. It now turns to storage at its own share.
  And a call that waited for the budget looked at storage only every 100 ms, which was too slow for ten fetches.
- A starved peer then read storage, which the test for an idle relay had prevented by accident. One whose own delay is over a second now does not.

## Cost

- Peers of overloaded or loading relays now read storage, 32 fetches each. So does a read that is still fetching after three fifths of its limit, if a call takes over 15 ms. Each then follows the whole feed for 30 s.
- While relays answer polls and no fetch, each read takes 3 s. In the wary mode, all but the first took 50 ms.

## Left

A read that had turned to storage because no relay was left stayed there, even if a relay then returned. That is [C305](C305-a-read-stayed-with-silent-storage.md).

## Tests

`SoundSourceTest` and `ReadLimiterTest`. `PeerOverloadTest.refusalsBringFewRetriesAndMoveNoPeerToStorage` required reads to fail while storage was sound, so two tests replace it.
With sound storage no read may fail. With silent storage the bound on calls is the same, and refusals must be as prompt, but from the eighth second in place of the sixth. That hid [C307](C307-refusing-relays-got-twice-the-calls.md).
