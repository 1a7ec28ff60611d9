# W190: the day of an instant was sometimes a text

Found by a model that tested queries.

## How it showed

`[(<= ?day "2024-3-31")]` took in October. A day never equalled a date behind a variable attribute, and `max` of a day and a date split a total.

## Cause

`(date ?at zone)` was older than the type `date`, and gave a text unless the checker saw it meet a stored date.

## Fix

It always gives a date. `typeDays`, `DayColumns` and every case for dates as texts are deleted. The day of the last instant of 9999 may be in the year 10000, which sorts rightly and matches no stored date.

## Test

`MeantAnswersTest`, by eight plans, and `EveryRouteTest`.

## Cost

A break. Java gets a `LocalDate`, and EDN and typed JSON a tagged date. A function of texts needs `str` first. `QueryResult.holdsDates` is gone, and so is its field in a relay's answer, which no other engine ever gets.
