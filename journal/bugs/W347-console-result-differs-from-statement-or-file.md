# W347: the console showed a result under another statement, and saved a file unlike its page

## Found by

A model that tested the console in Chromium.

## How it showed

- A page showed a total of 957.00, a claim left the caller's rights, and the file held 7.00 with no word.
- A statement was edited and the zone was changed. The old statement ran again, and its result stood under the new text.
- A change of zone filled an empty "As of" with a transaction, so Run gave old data.

## Cause

Only the numbers of rows were compared. A change of zone read the page's address, which has the last statement that ran and "now" fixed as a number, and then put the draft back over it.

## Fix

A file's rows are compared with the page's, on the SQL, Query, List and history pages, whether rights shrank or grew. That also shows a later `now()`. A list compares records and attributes but no values, which its page and its file get in different notations.

Both languages have one editor, `editor.js`, which knows the statement that it last sent. Whenever the form differs from that, the result is dimmed and says so. Run removes it at once.
A change of zone shows the same moment again, and on every page leaves its field as it was typed. A first fix read "now" anew, which changed the figures under a reader who had only asked for another zone.

## Cost

A page of at most 5,000 rows is hashed once for each file. Rows beyond the page are not compared, since the page says nothing of them.

## Tests

`editor.test.js`: "a result under another statement says so", "a change of zone leaves now as now" and "a file of totals says that it differs from its page".
