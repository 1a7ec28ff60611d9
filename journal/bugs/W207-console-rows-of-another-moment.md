# The console showed one moment's rows under another's heading

## Found by

A model that used the console in a real browser.

## How it showed

After a change of zone on a list's second page, the heading named transaction 15, and the rows were those of 14.

## Cause

The URL kept its cursor, whose basis overrules a later `asOf`. Nothing compared the reply with the heading.

## Fix

A change of zone starts at the first page. A reply to a cursor must be of the moment that was asked for. A list that cannot go on says why, and offers its first page.

## Cost

None.

## Tests

"a change of zone on a later page shows the rows of the new moment" in `truth.test.js`.
