# Filters in the heap and in files, as the store grows

This is [the growth experiment](../growth/) again. It prints runs, requests and µs a transaction, first with filters narrowed to fit the heap and then with
the large ones in files. The figures are in [growth.md](../../growth.md). It compiles against `4671c118`, and needs one core for about 7 minutes.

With `varve.jar` and `bench.jar` in `lib/`, and a copy of the benchmark's `InlineHost.java` here:

```sh
patch InlineHost.java InlineHost.patch
javac -cp 'lib/*' -d out Growth.java InlineHost.java
java -Xmx5g -XX:+UseParallelGC -cp 'out:lib/*' dev.varve.bench.replay.Growth 2500 4.8
```
