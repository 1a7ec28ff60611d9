# C341: a node that started beside an old image started afresh without end

**Found by** a model that tested storage on real processes, with the fault of [W297](W297-command-takes-an-images-word.md).

**How it showed.** A transactor or indexer that was restarted started afresh every 2 to 4 s, for as long as the image answered. `backup` failed with "The log has been recovered".

**Cause.** The node believed the founder's first answer, and then heard of the present group. Nobody vouched for that belief, so it started afresh, knowing only the founding group again.

**Fix.** That of W297, which also gives the cost: a process looks for a later group before it believes its first answer.

**Tests.** `FirstAnswerTest.aNodeThatStartsBesideAnImageNeedNotStartAfresh` failed first. So did `norBesideAnOldDiskThatWaitsForTheOthers`, where the founder has an old disk and the present cluster file.
With the fix, in one run on real processes, the backup was made and the restarted transactor committed after 10 s, at a load average of over 100.
