# W391: a subquery with `*` gave a parameter its type too early

## Found by

A model that tested the fixes of SQL.

## How it showed

`SELECT at <= $1, (SELECT * FROM (… WHERE day <= $1) x)` read `$1` as a date, and gave false for true.

## Cause

W345's fix translates such a subquery to learn its column's name, before any result is translated.

## Fix

The types that this translation gives parameters are dropped after it.

## Cost

None.

## Tests

`NamesAndParametersTest`.
