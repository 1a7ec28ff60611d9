# The slowest insertion into a relay's cache

`Doubling.java` fills a `FifoCache` of a relay's size and prints its slowest insertion. At `021ef8ac` that is the one that doubles the table.

```sh
java -XX:+UseZGC -Xms5g -Xmx5g -cp target/builds/current/varve.jar journal/experiments/table-doubling/Doubling.java
```

[The entry on the read's tail](../../read-tail.md#a-stall-once-in-a-relays-life) has the figures.
