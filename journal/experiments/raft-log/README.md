# The log on MicroRaft

The losing side of [log-replication.md](../../log-replication.md), which has the figures. It applies
to commit `43babf4`, with `io.microraft:microraft:0.7`.

- `RaftLog.java` puts MicroRaft behind `LogStore`, on the same transport and disk calls, as far as
  `LogBench` needs. It has no lease, checksums, snapshots or restart, and reads from its heap.
- `OldDisk.java` restarts a follower from an old copy of its state, in one process.

With `varve.jar`, the jar of `testing/bench`, HdrHistogram and MicroRaft in `lib/`:

```sh
javac -cp 'lib/*' -d out RaftLog.java OldDisk.java
java -Xmx4g -cp 'lib/*:out' dev.varve.bench.log.LogBench scratch 'dev.varve.bench.log.Contender$Quorum' RaftLog
java -cp 'lib/*:out' OldDisk
```
