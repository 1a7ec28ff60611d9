# The cost of opening a claim

[OpenCost.java](OpenCost.java) made the figures of [the entry](../../erasure.md). It runs on the published jars of 0.7.0.
Follow [the example](../../../examples/erasure/README.md) as far as `mvn`, and then, in its folder:

```sh
cost() { java --enable-native-access=ALL-UNNAMED -cp 'target/dependency/*' ../../journal/experiments/erasure/OpenCost.java "$@"; }
cost load
cost parties          # opens three names and three addresses
cost notes            # and nine notes
cost parties writes   # 300 reads a second, while another thread commits
```

[SealCost.java](SealCost.java) made the figures of [W375](../../bugs/W375-value-saved-after-a-restore.md). Compile it against the test classes of `modules/cli`, and run it with `3000 find`.
