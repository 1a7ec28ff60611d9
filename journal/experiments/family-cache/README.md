# Decoded histories

`History.java` keeps a cached history as a sorted array of decoded datoms. It applies to commit f5b4e0f. Copy it
over `modules/db/src/main/java/dev/varve/db/History.java`, build with `-Dquick`, and run
`dev.varve.db.DbBenchmark small large` from that module's test class path, with `-Xms2g -Xmx2g -XX:+AlwaysPreTouch`.
The figures are in [the family cache](../../family-cache.md).
