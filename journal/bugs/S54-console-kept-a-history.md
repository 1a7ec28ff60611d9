# The console gave one person's history to the next

## Found by

A model that used the console in a real browser.

## How it showed

After a change of token, a record's page and its CSV had the last caller's history, withheld facts included. A withholding, a release or a new policy did not show either.

## Cause

`Story` kept the last history while the record had no newer change. A change of caller or of rights is no such change.

## Fix

The copy is gone. Each page reads the history, and so does each press of its CSV button. A change of token empties the screen at once, and replies to the earlier token are dropped. A page that the browser brings back from its memory is read again.

## Not chosen

Keying the copy by token and policy would miss a record that leaves a caller's region through a change to another record.

## Cost

Each step through a timeline reads the record's history again.

## Tests

In `truth.test.js`: "the next person on a tab gets nothing of the last one's" and "a record's history follows a withholding and a release".
