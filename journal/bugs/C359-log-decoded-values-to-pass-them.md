# C359. Reading the log decoded large values only to pass or judge them

**Found by** `SmallHeapTest.soItIsOnAUsersView`, which twice ran out of heap as a crowd read the log.

**Cause.** A view decoded each value to judge its fact, though only withholding needs it. And `ValueCodec.skip` decoded a tuple to pass it, in each pass over a frame.
Only the frame's own bytes were counted, and only while it was judged.

**Fix.** `Rights.shows` takes a frame's cursor, and decodes only in a field with withheld values. `skip` passes a tuple item by item.

**Measured** by a model, on two cores. 130 threads read the test's transactions through a view, from frames already held. Over 30 full collections the live heap averaged 281 MiB before, and 267 after.
Without the crowd it averaged 268 and 267, but moved between 250 and 289.

**That this failed the test is not proved.** The failure did not recur on two or four cores, where at most 12 threads were seen decoding at once. More cores may allow more.
With the frames held and 220 MiB of ballast, the old code ran out in two runs of two, and the view's fix alone in one of two. The facts that a caller decodes from a transaction are still not counted.
The 500 MiB that a full collection leaves before the first pull is mostly softly held: the next one leaves about 210.
