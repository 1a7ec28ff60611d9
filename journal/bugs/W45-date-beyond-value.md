# W45: a date beyond a value was clamped

## Found by

A model that tested the clients.

## How it showed

`asOf(30 April)` on the value of 31 March gave March's reserve.

## Cause

The date was checked against the value that this one was cut from, and looked up in the cut one, which stops at its own t.

## Fix

A value that ends before its origin looks the date up in the origin, and refuses it if a later transaction had been saved by then. That covers a speculation on
the past too.

## Cost

One more look-up of the date, only for a value that was cut before. Not measured.

## Tests

`ClockTest.aDateBeyondAValueIsRefusedAndNotClamped`, and the check date_beyond_value.
