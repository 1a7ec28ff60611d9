# `transact --key` saved a payment again once it, and the one before it, had been given keys

**Found by** a model that tested the clients.

**How it showed.** A run saved two payments as `K/1` and `K/2`. In the file, the first was then given the key `K/1`, and the second a key of its own. The next run saved the second again, and exited with 0.

**Cause.** The command asked only about the one key after those of its keyless transactions, and about none if the input had that key. Nor did it ask what an own key `K` held before it sent those in front.

**Fix.** Before anything is sent, each transaction whose key is `K` or starts with `K/` is compared with what that key holds. Unless all the input is saved under such keys,
the command goes on to the first `K/N` that the input lacks, which must be free. It looks past a free `K/1`, for which `K` may stand.

**Cost.** For an input with keys of its own, one more inquiry, and one for each such key. Nothing is on the path of a commit.

**Test.** All five cases of `RunKeysTest.givingOneItsSavedKeyHidesNoChangeOfAnother` failed before the fix. The fixer added the last, where a keyless one has moved to the front.
