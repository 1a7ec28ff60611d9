# L17. A keeper that `recover` had given up could join the log, and the founder's old disk then gave a number twice

**Found by** a model that tested the later fixes of the log. C57's fix caused it.

**How it showed.** A lone member was told to go on without a keeper. The keeper came back, and was made a member. The founder then started alone on a disk from before that, voted, and gave t = 3 again.

**Cause.** A lone member remembers for good that it need not ask such a keeper whether the group has grown, but nothing kept that keeper out of the group.

**Fix.** A change of the group refuses a newcomer that any member knows to have left or been given up.

**Cost.** One more probe of the members for each change. Such a node needs a new name to join.

**Tests.** `GrownGroupTest.aKeeperThatALoneMemberNoLongerWaitsForNeverJoinsIt`.
