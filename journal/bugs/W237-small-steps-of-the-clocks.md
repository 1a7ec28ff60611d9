# W237: steps of the clocks of under five minutes were believed, and added up

The remainder of [W173](W173-a-lasting-jump-dated-writes-ahead.md), found to be unbounded by the model that fixed it.

**How it showed.** With a fake timer, a step of 299 s was followed after a minute. So was each further one, and instants never go back.

**Fix.** After its minute of doubt, a clock that dates transactions gains on such a step by one second in a hundred. What it has not gained counts toward a large step.
Writes go on meanwhile. Health fails while over 5 s are left, and `varve accept-clock` ends the doubt. So does a majority of members that show most of the step.
A transactor that starts up to five minutes ahead of the members treats that as such a step, or they would refuse its dates.

**Rejected, by reasoning.** Stopping writes as for a large step: a true step of a few seconds, as when time service starts after a power cut, would need an operator. A lower threshold only moves the bug.

**What no rule can do.** A time service that slews a clock also slews its timer, and clocks that are fast from the boot have no step. A node then reads just what it would if they were right. Gaining 1% is no worse than that.

**Cost.** After a true step on most machines, dates lag for a hundred times its size, unless it is accepted. Reads as of a date within the lag wait.

**Tests.** The last three of `SteadyClockTest`. The test of the old rule lost its step of two minutes, which the last of them now has.
