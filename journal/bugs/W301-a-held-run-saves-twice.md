# A `transact` that was held up saved a payment twice

**Found by** a model that tested the fixes of [W273](W273-import-repeats-lone-transaction.md).

**How it showed.** A lone payment was saved as `K`. A run of it and a second was held up before it sent `K/2`. Another run, with an edited file, saved that second as `K/1`. The held run then saved it again.

**Causes.** An import has `K/2` refused before it saves `K/1`, but `transact` only looked whether it was free. 0.5.0 gave both runs `K/2`. And a later refusal of `K/2` replaced an import's mark, so the held run sent anew.

**Fix.** A `transact` that is to save `K/1` while `K` is saved shuts out the next free key after its checks, and then checks again. A run that uses the bare `K` looks at `K/1` again before it sends a later key anew.

The first fix shut out only `K/2`, and only for a transaction without a key. A model that tested it saved a payment twice as `K/3`, and by giving it the key `K/1`. The wider fix has had no independent try.

**Cost.** Such a run asks about each saved key once more, and repeats its checks. If `K/1` is then refused, a later run without that key is a `conflict`, which names `K/1`. Nothing is on the path of other commits.

**Test.** `RunKeysTest.butNotIfItWasHeldUpWhileAnotherSavedThatKey` has a case for each cause, and `whicheverKeyItWasAboutToSend` has the two that the first fix missed. All four failed first.
