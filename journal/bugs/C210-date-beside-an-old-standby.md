# Beside an old standby, a first `date` stopped writes for two minutes

## Found by

A model that reproduced what the manual admits, and one that tested the upgrade.

## How it showed

After the first date attribute, a standby of 0.4.0 took the lease and could not read the log. `can-lose` also counted such a standby as a successor.

## Cause

Nothing asked for the nodes' releases.

## Fix

Before the first date commits, the writer makes a call that 0.4.0 lacks on every listed node but the peers, and refuses the transaction if one does not know it. `can-lose` does not count an earlier standby beside an upgraded writer.

## Not chosen

Requiring an answer from every node would let any node that is down block a change of the schema.

## Cost

That one transaction takes up to a second more. An old node that is down just then is not noticed.

## Tests

`OneOfferTest.theFirstDateWaitsUntilEveryNodeCanReadIt`.
