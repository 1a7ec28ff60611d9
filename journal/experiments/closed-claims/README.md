# Passing over closed claims faster

Each patch applies by itself to commit 43ebb48. `tight-loop.patch` runs a cached list against the sieve's table of bits in one loop, and
adds a random test. `bloom.patch` does the same, and makes the table a Bloom filter where it is not exact.
The figures are in [lists](../../lists.md#growth-with-closed-claims).
