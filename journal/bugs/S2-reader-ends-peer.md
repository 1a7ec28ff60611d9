# S2: one small read could make a peer exit

## Found by

A model that tested the guards.

## How it showed

A pull of the entity `1e-999999999` ended a peer. So did 300,000 times `1e-1000`, 16 MB of control characters, and some hundreds of refused requests with long unknown field names.

## Cause

The log of reads wrote each request out again with no bound, and decimals in full. The JSON parser kept every field name for good.

## Fix

A row is encoded into at most 4 MiB, and long rows one at a time. A longer one keeps the start of its request, and every search by `mentions` finds it. JSON and CSV leave an exponent that no stored value can have. The parser keeps no names.

## Cost

The log no longer holds the whole of a request of over 4 MiB. Each field name is now a new string: not measured.

## Tests

`ReadLogTest.aRequestThatWouldMakeAHugeRowIsCutShortAndFoundByEverySearch` and `theNamesInARequestAreNotKept`. The check `reader_ends_peer`.
