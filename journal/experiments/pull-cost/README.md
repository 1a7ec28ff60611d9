# The cost of a cached pull

`InTurns` times several builds in one JVM. Each is a class path of its own, with `PullCost` on it. [The journal](../../pull-cost.md) has the results.

```sh
bin/bench run --facts 6000000 --open-claims 10000 --seconds 0 --dir scratch/pulls
bin/varve up --dir scratch/pulls/cluster
javac -cp OLD/varve.jar:OLD/bench.jar -d classes journal/experiments/pull-cost/*.java
java @conf/all.options -Xms1g -Xmx1g -XX:+AlwaysPreTouch -cp classes InTurns scratch/pulls/cluster pull 41 7 \
  OLD/varve.jar:OLD/bench.jar:classes NEW/varve.jar:OLD/bench.jar:classes
```

`OLD` is a build of `570d952`. The numbers are the hot and the cold rounds, and `history` may stand for `pull`. Add `-XX:TieredStopAtLevel=3` for the first tier.

`kept-keywords.patch` applies to `cffbdee`, and `outlined-walk.patch` to `a7dbc47`.
