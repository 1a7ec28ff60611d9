# A writer's costs as the store grows

`Growth.java` runs the standard load at a 2,500th of its size, and prints what a transaction costs with and without merges of
large runs. The figures are in [growth.md](../../growth.md). It compiles against `187ed9e`, and against that commit's parent
for filters that are kept whole or not at all. It needs one core for about 15 minutes.

With `varve.jar` and the jar of `testing/bench` in `lib/`, and limits on filters in GiB:

```sh
javac -cp 'lib/*' -d out Growth.java
java -Xmx6g -XX:+UseParallelGC -cp 'lib/*:out' dev.varve.bench.replay.Growth 2500 4.8 6.4 10.2
```
