# A set was sorted and saved as a tuple

## Found by

A model that tried the earlier fixes of writes.

## How it showed

`#{51.5 7.4}` was saved as the point `[7.4 51.5]`. A set also passed for a lookup ref, an operation, or the `db/tupleTypes` of a schema, if it happened to sort that way. A set of two attributes was read as one lookup ref.

## Cause

The peer turns a set into a sorted list, so that each sending has the same digest. The writer, which has the schema, could not tell it from a list. The Python client did the same before the peer.

## Fix

A request says which of its lists were sets, or other collections with no order. The writer refuses one where order counts, also when a function passes it on. Python sends a set as `{"#set": [...]}`, in its old order.

A tag of its own in the encoding was passed over. It would change the digest, so a resend across the upgrade would be told `key-reused`. The marks stand in front of the request instead.

A first version sent a function's arguments to its JVM as an array, whose hash differs each time. `WorkersTest` showed that a call which had been cut short was then not known again.

A function still gets a set as a `List`, as released functions expect. One that takes members by their place can test for `Unordered`.

## Cost

A request that has a set is walked once more by its peer and copied once by the writer. Any other has a few bytes compared. Transactors must be upgraded before peers, and peers before Python clients that send sets.

## Tests

`UnorderedTest`, of which 15 cases failed before the fix, and Python's `test_a_set_is_no_tuple`.

The first case is now refused on a real cluster.
