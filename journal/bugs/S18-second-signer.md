# S18. The second indexer signed the forked log that the first refused

**Found by** a model that tried the faults which the journal and the manual admitted.

**How it showed.** A checkpoint was taken at t = 4. Every storage node was put back to t = 1, and three other transactions were saved. A checkpoint at 4 was given again, with another root.

**Cause.** Each indexer remembered only its own largest checkpoint, and only in memory. The peer asked the next one after any refusal but `too-large`.

**Fix.** `corrupt` is final at the peer. That alone is not enough, since the peer also asks the second indexer when the first is slow or down. So indexers swap what they know before and
after each signature, and keep the largest checkpoint of each signer on their own disks. The log group is no place for it: it is what was put back. Only checkpoints of the
present key count, so `rekey` is the deliberate way on after a loss, and a restored database starts clean.

**Left.** An indexer that was away while the other signed, and signs while that one is away, cannot know. Closing that would make every checkpoint need both. An embedded database
keeps no such file, since it would be put back with the rest of its folder.

**Cost.** A checkpoint takes two more round trips between indexers, a synced file when it is the largest, and up to 0.4 s more while another indexer is silent. Indexers now use `D/NAME`. Not measured.

**Tests.** `ExportTest.noNotarySignsARewrittenHistoryAndAKeptCheckpointOutlivesTheKey`, which replaces a test that expected a restart to forget, and
`aNotaryThatWasAwayLearnsWhatTheOtherSignedBeforeItSigns`. The check is `second_signer`.
