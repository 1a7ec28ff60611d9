# List misread a time that clocks showed twice

## Found by

A model that tested the clients.

## How it showed

"is 01:00" listed records shown as 01:20 and 01:45, and "is 01:45" listed none.

## Cause

The span's two ends could lie in different passes of the hour.

## Fix

A condition is on the time that is shown. It runs from the first pass to the second, less what clocks showed in between.

## Not chosen

Taking only the second pass would miss a record by the very time that is shown for it.

## Cost

None.

## Tests

`truth.test.js`, "a time that clocks showed twice".
