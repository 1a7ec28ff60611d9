# W346: SQL and CSV took time zones from the JDK

## Found by

A model that read the manual for weakened promises.

## How it showed

By reading: an upgrade of the JDK could move an instant of a past report to another day.

## Cause

Both used `ZoneId`, where Datalog uses rules that the database pins.

## Fix

`Zone` puts the pinned rules behind `java.time`'s classes. SQL uses the version of its basis, and CSV the first, which is the only one so far. Making `ZoneRules` of them lost: listing every change up to the year 10,000 would take megabytes for each zone.

## Cost

An answer changes once, where the JDK's rules and the pinned ones differ.

## Tests

`TimeZonesTest`, `CsvTest`, and `sql_against_postgres.py`.
