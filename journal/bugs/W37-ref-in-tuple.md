# W37: `db/retractEntity` left refs that lie in tuples

## Found by

A model that tested the meaning of transactions and queries.

## How it showed

A share `[party, "0.40"]` still named a party that had been retracted.

## Cause

Refs were found through VAET, which holds only attributes of type `ref`.

## Fix

`TupleRefs` reads every tuple attribute that has a slot for a ref, and the tuples that name the entity or its components are retracted whole. The rehearsal reads them, and the serial stage reads only their history since.

## Cost

In a database with such attributes, each transaction that retracts entities reads all their values once. If the entity has gained a component meanwhile, the serial stage reads them again. An index of those slots would end this, and needs a new format of runs. Not measured. Tuples that were left before stay.

## Tests

`TupleTest.retractingAnEntityRetractsTheTuplesThatReferToIt`. The check `ref_in_tuple`.
