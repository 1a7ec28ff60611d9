# W173: 75 s of fast clocks dated every later write a year ahead

Admitted in the manual's assumptions, and reproduced by a model that tried the admitted faults.

**How it showed.** The members and the transactor shared a time source that was a year fast for 75 s. Reads as of today then missed every later write, and all health was `ok`.

**Cause.** `SteadyClock` followed any jump that had lasted a minute, and instants never go back.

**Fix.** A clock that dates transactions never follows a step of over five minutes by itself. It runs on by the timer, now counting any sleep during the doubt. Health fails after a minute. The writer stops after five, since the step may be true, and its dates then far behind. `varve accept-clock` ends the doubt, but only up to the time on the operator's machine.

Two steps need nobody: one that undoes a step back, and one to a time that most members already show. So one machine that boots with a slow clock still recovers unattended. Peers and indexers follow a lasting step as before, since they date no transaction.

**Rejected, by reasoning.** Comparing the clock with the log's last instant: a cluster that was off for a month would not start unattended.

**Limit.** Clocks that are fast from the boot of most members cannot be told from a long shutdown. Smaller steps are [W237](W237-small-steps-of-the-clocks.md).

**Tests.** The last two of `SteadyClockTest`, and `ClockTest.aWriterStopsWhileItHasLongDoubtedItsClock`, in `quorum`.

**Cost.** A true step on most machines at once, as when their virtual machines are paused without the guests' knowledge, needs an operator. The file `clock` has a fifth field, and 0.5.0 passes such a file over.
