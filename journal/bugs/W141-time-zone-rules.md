# W141: a release with newer time-zone rules changed a past answer

**Cause.** `year`, `date` and their kin used whichever rules the release's Joda-Time held.

**Fix.** The build copies each version of the rules into a folder of its own, and a checksum in a test keeps the released one from changing.
`db/adoptTimeZones` records a version as reserved idents. Every basis already has its idents in memory, so a read finds its rules with no fetch.
A database that has adopted none uses `2026f`, the rules of the release before this fix, so nothing is migrated.

| Option | Why not |
| --- | --- |
| A built-in attribute for the version | The facts at t = 0 are themselves part of past answers |
| The rules as a value in the database | Any peer could read any version, but every restart would fetch them, and the writer would have to judge an uploaded file |
| One ident that is the version's name | A peer could not look for a version that it has never heard of, and would use older rules without a word |

**Cost.** One look-up of an ident for each call, and a copy of the rules in the jar for each version.

Only one version is shipped, so `TimeZonesTest` adds 2018e as a second. Release 0.4.0 used the JDK's rules, and the answers that changed on leaving it stay changed.
