# Fan-in and block size under the standard reads

`Sweep.java` indexes one log in several ways while a peer reads it. The figures are in
[tiering.md](../../tiering.md#fan-in) and [run-format.md](../../run-format.md#block-size). They were taken with the
engine of commit `43babf4`, and the source compiles against `54f80e8`. It needs about 4 minutes of one core for each pair.

With `varve.jar` and the jar of `testing/bench` in `lib/`:

```sh
javac -cp 'lib/*' -d out Sweep.java
java -Xmx5g -cp 'lib/*:out' dev.varve.bench.replay.Sweep 4:8192 6:8192 6:16384
```
