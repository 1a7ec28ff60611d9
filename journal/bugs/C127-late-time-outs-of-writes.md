# C127: a write's time limit waited behind the peer's other timers

**Found by** a model that checked the record of clients' calls.

**How it showed.** On an application that shared one core with thirteen other processes, writes with a limit of 3 s ended together after up to 15.5 s, while it answered other calls.

**Cause.** Not shown for that run, which took no stack of the timers' thread. By reading, one thread runs all of a peer's timers. A retry there may become the sender of all that is due, for as long as
other threads add to that, and no write times out meanwhile.

**Fix.** The deadlines of writes have a thread of their own. A process that gets no core at all is still late: see C24.

**Cost.** One more thread in a peer that writes.

**Tests.** `WriterClientRaceTest.aWriteEndsInTimeWhileThePeersTimersAreBusy`. The record was not made again.
