# W73: a record got an entity's id as a value when a ref gave a list

## Found by

A model that tested the clients.

## How it showed

A component `Payment payments` on a ref with two values gave `Payment[id=1048576, cents=2097152]`. So did one on a reverse ref, and a query whose one
column was a pull (the check record_from_a_list). `List<? extends Payment>` and `Optional<List<Payment>>` were filled with maps.

## Cause

Any list of the right length was read as a tuple, and a pulled entity as its id wherever a `long` stood. A type argument that was not a plain class
counted as `Object`.

## Fix

In a pulled entity, a list of entities, or the values of a many-valued attribute, need a `List` or `Set` of records. In a query's column, a pull is an
id only if it has no other key. A wildcard type has its bound, and the items of a collection within another are checked.

`Records.read` with no schema cannot tell several plain values from a tuple.

## Cost

Such records are now `invalid`. Not measured.

## Tests

`RecordsTest.severalValuesAreNoTupleAndAPulledEntityIsNoAmount` and `aCollectionHoldsOnlyWhatItsTypeSays`.
