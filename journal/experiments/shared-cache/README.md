# A cache of blocks shared by a machine's peers

The programs behind [shared-cache.md](../../shared-cache.md). They apply to commit `54f80e8`. A relay now does this job,
and answers with rows where this answers with blocks.

- `SharedBlocks.java` stands between peers and storage, in one process.
- `SharedBench.java` plays the standard load to a machine's peers, with and without it.
- `keep-all-blocks.patch` lets a peer with no family cache keep the blocks of large families.
- `Hop.java` times a call to another host over loopback, which the replay leaves out.

With the patch applied, `varve.jar` and the jar of `testing/bench` in `lib/`, and `full.rec` from
`bin/bench storm --recording full.rec`:

```sh
javac -cp 'lib/*' -d out *.java
java -Xmx16g -cp 'lib/*:out' dev.varve.bench.replay.SharedBench full.rec 3:96:96:0 3:0:192:0 36:96:16:80 36:0:32:160
java -cp 'lib/*:out' dev.varve.bench.replay.Hop "$(mktemp -d)"
```
