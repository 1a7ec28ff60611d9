# What the serial stage reads

The two designs that lost in [transactor-pipeline.md](../../transactor-pipeline.md). Each patch applies
to commit 4108bbb.

| Patch | Design |
| --- | --- |
| `prefetch-only.patch` | The parallel stage fills the cache, and the serial stage reads everything again |
| `noted-lookups.patch` | Unique values are looked up beforehand. An entity's facts are read in the serial stage |

```sh
git checkout 4108bbb && git apply PATCH && rm -r modules/tx/src/test
bin/mvn -Dquick -pl modules/transactor -am test -Dtest='TransactorBench#pipeline'
cat modules/transactor/target/surefire-reports/*Bench-output.txt
```
