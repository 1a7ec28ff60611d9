# The index as one tree

The losing side of [one-tree.md](../../one-tree.md), which has the figures. It applies to commit `27e5e28`.

| File | Job |
| --- | --- |
| `Tree.java` | One version: a root, directories and leaves for each section |
| `TreeWriter.java` | Loads a tree from runs, and merges novelty into the leaves that it touches |
| `TreeReader.java` | A peer's cache of segments, and the engine's `Runs` interface over a tree |
| `TreeStore.java` | Segments in memory |
| `TreeBench.java` | Plays the standard load to runs and to trees, and checks the answers |

It goes as far as the standard load needs. It cannot add an index, read a long value through AEVT or seek in a giant
entity, and it takes unique values to be never retracted.

With `varve.jar` and the jar of `testing/bench` in `lib/`, and `full.rec` from
`bin/bench storm --divisor 1 --recording full.rec`:

```sh
javac -cp 'lib/*' -d out *.java
java -Xmx6g -cp 'lib/*:out' dev.varve.bench.replay.TreeBench 20000:40 runs 8192:2048 32768:32768
java -Xmx6g -cp 'lib/*:out' dev.varve.bench.replay.TreeBench 100000:150 runs 8192:2048 32768:32768
java -Xmx13g -DnoDatalog=true -cp 'lib/*:out' dev.varve.bench.replay.TreeBench full.rec runs 8192:2048
```
