# Three kinds of novelty

`NoveltyRivals.java` times frames with links against decoded datoms in hash chains and in skip lists. The
two rivals only take facts in, and cannot be read. It applies to commit f5b4e0f. Copy it into
`modules/db/src/test/java/dev/varve/db`, build with `-Dquick`, and run it from that module's test class path.
The figures are in [novelty](../../novelty.md).
