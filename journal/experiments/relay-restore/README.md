# Reading a relay's file

See [the journal](../../relay-restart.md#a-large-file). Compile `Phases.java` against `varve.jar`, and run it with a relay's JVM flags.
`Phases FOLDER 1000000` writes a file of made-up families, and `Phases FOLDER` reads it into shared memory. `-Dserial=true` uses one thread.

The other rows left out the call of `evictBefore` in `SavedCache`, or of `reserve` in `ChunkPrefetcher`.
