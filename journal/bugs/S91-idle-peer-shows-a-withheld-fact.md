# S91: an idle peer without a relay showed a withheld fact

## Found by

A model that tried the fix of [C304](C304-idle-peers-fetch-every-transaction.md). No release had it.

## How it showed

A read with a limit of 50 ms got a fact 0.6 s after it was withheld.

The simulation repeats it. A peer that loses the log a second after the withholding shows the fact even with the usual limit.
Six tries on real processes, with limits of 50 and 15 ms and no cut, did not repeat it: five hid the fact, and one timed out.

## Cause

That fix, `Doze`, let such a peer trail the log by up to 8 s. Its next read waited half of its limit for it to catch up, or not at all if the log's end could not be found, and then went on.
A plain read of the past did not wake it.

## Fix

`Doze` is deleted, and such a peer follows the feed, as in 0.5.0. Its loop still probes the relays while storage is being opened. This takes a step off the path of a read.

## Not chosen

- Refusing until it has caught up. The manual lets a peer that is cut off serve views for five minutes, and a dozing one could only refuse them or show what it should have heard of.
- Not dozing under a policy. The peer would still sleep through the enabling of rights.

The old bug is a stall, and `Doze` had not ended it: idle peers still fetched 455 MiB of the largest transactions.

## Tests

All three of `IdleRightsTest` failed before the fix.

## Cost

C304 is wholly open again, and `IdlePeerTest.itKeepsUpWithoutFetchingATransaction` is expected to fail.
`large_transactions_end_nodes.py` passed once after the deletion, on three cores. It reported 240 MiB for each idle peer with transactions of 1 MiB, and 797 MiB with those of 31 MiB.
