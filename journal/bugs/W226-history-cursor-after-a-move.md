# W226: a paged history skipped rows after a change of rights

## Found by

A model that tested reads under rights on a cluster.

## How it showed

A claim moved south while an adjuster of the north paged its history. The next page was empty and had no cursor, so Python's `history` ended after 5,000 of 8,000 changes with no error.
A fact that was withheld or released between pages gave two current values, or a retraction with no assertion.

## Cause

The fix of [W163](W163-history-cursor-rights.md) checked only a cursor that lay within a transaction, and only its last row.

## Fix

There is one rule for every place at which an answer goes on: the rows that were given must still begin the caller's answer. A history's cursor now holds the first page's start and a sum of all its rows' checksums.
A sum needs no order, so the check is one walk that holds no rows.

The other places were read against that rule:

| Place | Finding |
| --- | --- |
| A query's cursor | It had no checksum if only an argument was a user's view. The test showed that |
| The same, on a peer that had to catch up | The check and the page took rights separately. They now share them. This is by reading, and has no test |
| A stream that Python asks for again | It already compares a checksum of the rows that it skips |
| A stream under way | Its rights are fixed |
| The log | A page starts at a transaction, which no right shifts |

## Cost

Under a policy, each later page of a history walks it once more. A history's cursor that 0.5.0 gave under a policy is `invalid`, and the other way round. So is one from before the first policy or withheld fact.

## Tests

`PagesUnderPolicyTest` tries every cursor of seven reads against ten changes. It must be `invalid` just if the rows before it have changed.
