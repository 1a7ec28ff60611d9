# S38: the log of reads was never synced, and one damaged line failed every search

**Fix.** A second thread syncs the written files and their folder every second. Syncing in each append would have delayed the
next batch by one sync for each token. A mark in the folder shows that the log was not closed, and the next start then adds a row with `crashed`.
A search passes over a line that it cannot read, and names its file under `missing`.

Lines have no checksum, so damage that leaves valid JSON is not noticed.

Tests: `ReadLogTest` has the damaged line and the mark. No test cuts the power.
