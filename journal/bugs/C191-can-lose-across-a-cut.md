# C191: `can-lose` said yes across a cut link

Found by a model that tested combinations of faults.

**How it showed.** With the link between two zones down, it let the third go. It also let the writer go beside a standby that reached no keeper, whose health was `ok`. Writes stopped both times.

**Cause.** The command knew only whom the operator's machine reached.

**Fix.** Each node that stays tries its own links. A yes needs a quorum of members that reach each other, and a transactor and an indexer that reach them and enough keepers. A standby of an earlier release than the writer's does not count. A transactor or indexer that has reached too little storage for 10 s fails its health. See [fitness](../fitness.md).

**Test.** `CommitCheckTest`.

**Cost.** Transactors and indexers greet each storage node every 2 s. A node of 0.5.0 cannot try its links, and is taken to have them.
