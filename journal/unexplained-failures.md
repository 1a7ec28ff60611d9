# Failures that nobody has explained

Each of these was seen once or a few times, and has no proved cause. None lost data or gave a wrong answer. They were rows of [C49](bugs/C49-smaller-admitted-faults.md),
and no test shows any of them. One that is seen again gets a bug's number of its own.

| What was seen | What is known |
| --- | --- |
| Reads of 3 to 6 s beside a full storage disk, from C48 | Not reproduced. With one of three disks full and writes going on, none of 1,640 reads failed, and the slowest took 0.18 s. Both sightings were on shared cores, where the clients stalled too |
| A call had not returned after 80 s | Cannot be told, as no thread dump was taken. Both candidates are closed: the harness's client now has a limit, and since C7 every read in Java has one. Not seen again in `DeadlineTest` |
| A saturated writer all but stopped for 6 s | Not reproduced. A whole cluster at 5672bfd0 was saturated for two minutes on two cores, with 2,048 writes outstanding. All 108,576 were saved, and the longest gap between replies was 0.28 s. That is far below the rate at which it was seen, and its cause was never found |
| Commits stopped four times for 0.12 to 0.44 s | It breaks no promise. That same run had 12 gaps of 0.12 to 0.28 s, and the writer logged slow requests that had waited to be prepared or for the log. Its machine was overloaded, so that does not explain those on four machines |
| An export within the limit was `too-large` twice, and then passed | Not reproduced. Two claims of 33 MB were each exported six times, straight after they were written, at 5672bfd0 and at 27db993, and all 24 were sent. C86 gave the same message for a large entity that was not indexed, and is the likely cause |
| A write of 31 MB failed on a slow link, on a loaded machine | Not reproduced. At 5672bfd0 the check `slow_link_reader` held on two cores beside six busy loops: the write was saved, and the far peer was past it in 19 s. C13 is the likely cause |
| 130 MiB of a peer's resident memory | Not reproduced, and peers stayed within 768 MiB with it. On two cores, after twelve exports of 33 MB, a peer at 5672bfd0 held 468 MiB. About 45 lay outside the JVM's accounts: 24 in the code of native libraries, and the rest in native allocations, of which a trim gave back 5 |
| A writer with a heap of 1 GB ran out of memory just after a takeover, once | Not reproduced. Two transactors of 1 GB went through four pauses of the writer, under 200 clients that changed 200 claims of 2 MB or 6,000 notes, and neither ran out. Its cause was never traced, and may have been C1's |
| `NemesisTest` waited two minutes in vain for storage to recover, after two disks were emptied in turn | Once, at 1012f7b3. Its cores were shared with three other loads, at a load average near 190, and it took 18 minutes. The code that repairs had not changed since it last passed |
