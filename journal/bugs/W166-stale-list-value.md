# W166: a list in the relay gave a value that had been replaced

Found by a model that tested the read path.

## How it showed

With no fault, a query in the relay gave an amount of 16 as of the transaction that had set it to 20. After two more writes to the claim, the same past query gave 20.

## Cause

`ListedValues` kept single values with their family's location and last use, and read both before it read the family. For an absent family both are 0. If the loader put the family in just then, the value was kept under (0, 0), and served whenever the family was absent again.

## Fix

The cache is deleted. A list reads each claim's first member from the store, which checks what it copies.

## What was tried or rejected

Keeping no entry for an absent family leaves a second race: `LongTable.get` takes no lock, and may give a neighbour's value while an entry moves. Taking the location from the copy that was read would still rest on a page number and a 32-bit checksum never coming back. Neither is plainly right.

## Test

`QueryBackendTest` reads 20,000 families while another thread loads them, lets them be pushed out, replaces their values and reads again. With the cache, over a dozen were stale in its one run.

## Cost

Speed. When the cache was added, a worklist of unchanging claims cost the relay about 890 µs without it and 510 with it ([queries in relays](../queries-in-relays.md)). That was not timed again. The relay gets back 1/32 of its heap.

It was [timed together with the other fixes](../cost-of-the-fixes.md).
