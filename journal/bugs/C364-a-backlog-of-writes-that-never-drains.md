# C364: a backlog of writes that never drains

**It is open, and has no test.** It was seen once, and this is read from that run's logs, metrics and one profile.

## Found by

The first attempt at 500 peers on 5 billion facts. 507 new peers started over 10 s late, and sent what was due at once, to a writer that had just restarted.
Its host took 3 to 5 of its 8 cores. The standby shared its 8 with an indexer. Refused writes were sent again after 50 ms to 1 s.

## How it showed

Writes had not recovered after three minutes, when the load was stopped. There were ten takeovers, and waits of over 20 s. For 40 s under 500 tx/s were saved, and mostly under 30.
No loss or wrong answer was seen. A second attempt, whose load rose over two minutes, kept 3,000 tx/s.

## Cause

Three things fed each other.

**Overload was taken for a faulty writer.** Four takeovers were because the writer was "behind its load", though its successor was no quicker. Two were because it was "out of peers' reach", each within 9 s of its own takeover.
The other four followed a lapsed lease. In the profile, network threads waited up to 0.3 s for the lock of `PreparationLimiter`, which a task of the pool held. That would delay the answers to peers' hails, but it is not shown to have done so.

**Each takeover made both transactors cold.** A deposed writer throws its current values away, and took 3 to 21 s to read its file again. Four takeovers went to such a standby, where a request then took 5 to 14 s to prepare.
Epochs 4, 5 and 6 saved under 400 transactions each.

**Refusing took the cores that committing needed.** One writer then lasted 68 s. It saved 2,600 to 3,500 tx/s, which is only what kept coming, and turned away 10,000 to 21,000 requests a second.
Its threads stood in the run queue for two to five times as long as they ran. The log was idle: an append took about 30 ms, but for 20 s there were only 1.5 a second.
The stage that appends also sends the answers, refusals included, and takes the locks of `Admission` and `WriterTerm` for each. The profile shows it waiting for both. So a full queue of 32 MB took 20 s, and its senders had by then sent it again.

## What to try

- No takeover for slowness or reach while the standby is cold, or within a minute of the last.
- Let a deposed writer keep its current values up to its last commit.
- Send answers from outside the stage that appends, and turn a request away before it is decoded.
- Bound the queue by the time that it takes, and not by bytes.

## Until then

Raise a large load gradually, as the second attempt did.
