# C220: a peer whose reads had doubled went on refusing half of them

## Found by

A model that reviewed the code.

## How it showed

Pulls that took 30 ms each rose from 100 to 200 a second, with nothing overloaded. A minute later the peer still refused over half.

## Cause

`Congestion` called it a surge if reads passed 1.3 times the usual rate while calls were slow. It learnt the usual rate neither during a surge nor while it shed.
And it let in only that rate, or what would finish in 10 ms. So its own refusals kept it refusing.

## Fix

The usual rate and the surge are deleted. [Shedding by the wait](../shedding-by-wait.md) has the design.

## Cost

Overload is refused later: at three times its capacity a peer starts after about 1.5 s, where it took 1 s. A slight overload is refused only once the queue stands or is 3 s long.

## Tests

`PeerOverloadTest.slowReadsThatWaitInNoQueueAreNotRefusedWhenTheyDouble` had 714 refusals before the fix. `refusalsEndAlthoughReadsHaveMeanwhileGrownSlowAndComeInBursts` is for the end of a real overload.
The old code fails that one for another reason, since it shed nothing in a young peer's first five seconds. The class's other tests passed unchanged.
`shedding_never_ends.py` now sees no refusal in any of its twelve windows.
