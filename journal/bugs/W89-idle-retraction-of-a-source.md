# W89: retracting a value that was not held wrote a composite

## Found by

A model that tested the core.

## How it showed

Two payments were older than a unique composite. A retraction of a sequence number that neither had gave the first its composite, and was a `unique` conflict for the second.

## Cause

Composites were derived for every attribute that a transaction mentioned.

## Fix

A retraction that changes nothing derives nothing.

## Cost

None.

## Tests

`TupleTest.retractingWhatIsNotHeldGivesAnOlderEntityNoComposite`. The check `idle_retraction_of_a_source`.
