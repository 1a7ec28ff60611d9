# C222: a peer's first reads time out while one of them starts the decompressor

## Found by

A model that checked a record of clients' calls against the promises.

## How it showed

Three peers stood still for 2 to 3 s in their first seconds. Dumps of their threads showed most of them waiting for `ZstdBinding` to be initialised.

## Cause

`Compression.load` loaded the native library, but its functions are bound on first use. That took 270 ms of processor time inside a read's time limit, and every other read waited behind it.

## Fix

`Compression.load` compresses and decompresses one byte. Every role that reads calls it before it serves.

## Cost

That time moves from the first read to the start of the process, also for a command that would never have decompressed anything.

## Test

`CompressionTest` starts a JVM, and fails if any class of the library is initialised after `Compression.load`. Without the fix seven were, over 1.2 s on one core.
The run that first showed the bug had no script, and was not repeated.
