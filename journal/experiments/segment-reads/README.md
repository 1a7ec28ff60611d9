# Other ways to serve a segment read

Each patch applies to commit 63b83e2. [segment-placement.md](../../segment-placement.md) gives the method
and the choice, and `results.txt` has every run.

| Patch | Change |
| --- | --- |
| `serial.patch` | One thread reads all of a message's ranges |
| `overlap.patch` | Every range gets a thread |
| `openfiles.patch` | Files stay open, with no bound: the most that a cache of open files could save |
