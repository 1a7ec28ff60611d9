# C391: the console did not end a statement that it had left, and its editor lost work

## Found by

A model that tested the console in Chromium.

## How it showed

A slow statement could not be stopped, and six runs of it froze the console for 24 s. A reload meanwhile gave a blank page. Each answer replaced the editor, with whatever had been typed since.
Cluster stayed stuck if its first call failed. There were smaller faults of wording and layout.

## Cause

No call was ever aborted, so they filled the browser's six connections. A page was drawn whole, and only once all its calls had returned.

## Fix

Leaving a page, running again, Cancel and Escape hang up on every call, and the peer already interrupts a read whose caller has gone. Such a call never returns, so no page needs code to stop itself.
The editor is drawn before its statement runs, and is the same element afterwards. Cluster's first call is a poll like any other.

A syntax error quotes the words before it, and a lone comment is called no query. A file says when it has numbers as text. Advice to compare closer dates is given only for a comparison. Wide answers scroll within the window, and Cluster fits a phone and says that a policy applies.

Not changed: a file has `true` where the page has psql's `t`, since that is what a spreadsheet takes for a boolean.

## Cost

Leaving a page also cancels a file that is still being read. Such a file could have taken the next page's zone.

## Tests

`editor.test.js`. An early form of it hung in the driver's `response.json()` of a call that the page had made, so it asks the peer itself.
