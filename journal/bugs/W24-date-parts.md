# W24: two JDKs could give different date parts for one t

## Found by

The manual admitted it, and a model that tested queries listed it.

## How it showed

By reading. It is real: JDK 25 with the rules 2026a and Joda-Time with 2026f disagree about America/Vancouver from November 2026.

## Cause

`year`, `quarter`, `month`, `day` and `date` took a region's rules from the peer's JDK.

## Fix

The rules come with Varve, in Joda-Time, so all peers of one release agree. A release that takes newer rules has to say so. Changes of case and the
classes of a regular expression still follow the JDK's version of Unicode, which matters only for characters that one JDK does not know yet.

## Tried and failed

ThreeTen-Backport has the same rules before 1970, and is found through a service file, which the published jars leave out.

## Cost

One more library. Its rules keep the history of regions that the JDK merges, so before 1970 the offset differs from the JDK's in 114 names of zones,
and a date near midnight can change once, at this upgrade. The `SystemV/` names are gone.

## Tests

`DatesTest`.
