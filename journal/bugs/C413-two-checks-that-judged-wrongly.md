# C413: the lane `known-issues` passed rows with no test, and a scenario of growth went past the promises

## Found by

A model that read the journal's admissions.

## How it showed

C364 and C365 were listed with no test, and the lane passed. Seed 930068 of `--growth` broke `SETTLED_DATES_STAY`.

## Cause

The lane's pattern matched only rows that end in a test's name, so it never saw the others.

`GrowthSimulation.anyMinority` put half of the storage nodes on old disks. One of those nodes is no member of the log, so half could be two members of three. The promises allow only a minority.

## Fix

The lane reads every row. The list has moved to the README, and is the only one.

The scenario draws as before, and then spares the members past a minority. Every seed that kept to the promises runs as it did.

## Cost

None.

## Tests

`KnownIssuesTest` in `testing/runner/test_runner.py`, and `GrowingClusterTest.oldDisksOfSeveralMembershipsAreAMinorityOfTheMembers`, which searches from seed 930068 for one that draws the fault.
