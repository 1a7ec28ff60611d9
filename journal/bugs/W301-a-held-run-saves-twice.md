# A `transact` that was held up saved a payment twice

**Found by** a model that tested the fixes of [W273](W273-import-repeats-lone-transaction.md).

**How it showed.** A lone payment was saved as `K`. A run of it and a second was held up before it sent `K/2`. Another run, with an edited file, saved that second as `K/1`. The held run then saved it again.

**Causes.** An import has `K/2` refused before it saves `K/1`, but `transact` only looked whether it was free. 0.5.0 gave both runs `K/2`. And a later refusal of `K/2` replaced an import's mark, so the held run sent anew.

**Fix.** After its checks, `transact` shuts out `K/2` as an import does, and checks again if that key has been saved. A run that uses the bare `K` looks at `K/1` again before it sends `K/2` anew.

**Cost.** Only runs that give the lone transaction its key make up to five more calls. If `K/1` is then refused, a later run without that key is a `conflict`, which names `K/1`. Nothing is on the path of other commits.

**Test.** `RunKeysTest.butNotIfItWasHeldUpWhileAnotherSavedThatKey` has a case for each cause.
