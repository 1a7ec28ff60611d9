# C68: many slow searches ran far past a query's time limit

## Found by

A model that read the fix of C8.

## How it showed

In Java, a query with a limit of 0.5 s that tried a slow regular expression on 4,000 short texts was still running after 30 s. Over HTTP the caller
got `timeout` in time.

## Cause

Each search was bounded, at about a second, but counted as one step of the query. The clock is read every 1,024 or 16,384 steps.

## Fix

A search reports its work to the query's budget as it goes.

`re-find` with `^` still tries every start, as it has since C8. That work now counts too.

## Cost

A test and a call for each 1,024 characters read. Not measured.

## Tests

`QueryCallTest.manySlowSearchesOfShortTextsEndWithTheQuerysTime`.
