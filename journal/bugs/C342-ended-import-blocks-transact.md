# An import that had ended blocked `transact --key` for good

**Found by** a model that tested the fix of [W273](W273-import-repeats-lone-transaction.md), which caused it. No release had it.

**How it showed.** `transact --key K` saved a lone payment, and the file grew to three. An import of it was refused, and saved nothing. Every later `transact` then stopped at `K/2`,
and its advice made the third payment `invalid`. It also stopped if an import had saved `K/1`, and the run gave that key to a transaction that had none.

**Cause.** The import shut out `K/2` before its checks, and the mark stays. `transact` went past the mark only if its input had `K/1` as an own key.

**Fix.** The import shuts out `K/2` after its checks, just before it sends `K/1`, and then looks again whether `K/2` was saved meanwhile.
`transact` goes past the mark once `K/1` holds a transaction of its own input, however that got the key. Both commands then count alike.
Before, it was enough to name `K/1` further down, so by reading a payment could still be saved twice.

**What remains.** An import that is killed after its checks, or whose first transaction the database refuses, leaves the mark and a free `K/1`. Nobody can tell that from an import that is paused.
`transact` is then a `conflict`, and advises the key `K/1`. With that it goes on, and is safe beside the import. It does not take that key unasked, since the same command, run again, would find both `K` and `K/1` saved and be refused.

**Cost.** One more inquiry when `transact` meets the mark, and up to three more calls for an import that sets it. Nothing is on the path of a commit.

**Tests.** In `RunKeysTest`, `orWhoseFirstKeyItDraws`, `orThatItsCheckRefused`, `afterAnImportThatMayStillSaveItsFirstTheAdvisedKeyGoesOn` and
`aPaymentThatFollowsALoneOneWhileItsImportIsCheckedIsSavedOnce` failed before the fix.
