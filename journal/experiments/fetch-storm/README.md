# Remedies for a cold peer's requests

`Remedies.java` sorts a peer's requests by what they are for, and tries the changes that
[fetch-storm.md](../../fetch-storm.md) lists. Its figures were taken on the engine of commit `27e5e28`, before peers read
around by themselves. It compiles against `54f80e8`.

With `varve.jar` and the jar of `testing/bench` in `lib/`, and `full.rec` from
`bin/bench storm --recording full.rec`:

```sh
javac -cp 'lib/*' -d out Remedies.java
java -Xmx11g -cp 'lib/*:out' dev.varve.bench.replay.Remedies full.rec lag=0 lag=4 families=64,blocks=128 around=16384
```
