# C380: `pullMany` made a call for each lookup ref that it had seen before

## Found by

A model that tested reads, with the relay 2 ms away. It was new in 0.7.0.

## How it showed

One `Database` was asked twice for 4,000 claims by their numbers. The first time took 17 calls. The second ran out of time after over 1,000.

## Cause

`pullMany` fetched the numbers' histories together, and then resolved one number at a time. Once the peer had a hint of a number's holder, resolving it fetched that holder's family by a call of its own, though the number's history was cached and decides.

There was a second way to the same end. What had to be fetched was decided on the newest value, where a cached claim settles its number. On an earlier or a speculative value it may not, and each number then took a call.

## Fix

A look-up makes no call if the value's history is at hand. That holds for the lookup refs of queries and of `with` too. And `pullMany` fetches for the value that it reads.

## Cost

One more look in the peer's cache for a lone lookup ref outside a plain pull.

## Tests

`ShortPathTest.manyNumbersAreFetchedTogetherThoughEachHasBeenSeen` counts the calls for the newest value, two past ones and a speculative one. It took 41 for 40 numbers before. `pull_many_calls_once_for_each_number.py` is the first case.
