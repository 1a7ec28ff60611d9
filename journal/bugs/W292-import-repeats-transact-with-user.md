# An import saved again what `transact --user` or `--reason` had saved alone

**Found by** a model that tested the clients.

**How it showed.** `transact --key K --user intake pay.json` and then `import --key K pay.json` saved the payment twice, with no fault. Without the option, the import was a `conflict`.

**Cause.** [W273](W273-import-repeats-lone-transaction.md)'s check compares digests, which cover the user and the reason. An import has no such options, so the same file never matched.

**Fix.** If `K` is saved, the import asks the writer for that transaction's user and reason, by the new call `tx.savedLabels`. It compares each transaction again with those in place of any that it lacks.
One that names another user or reason is still another transaction.

**Cost.** Only while `K` is saved: one call, and if it has a user or a reason, each unsaved transaction is decoded and encoded once more. Nothing is on the path of a commit.

**Test.** `RunKeysTest.norIfTheCommandGaveItAUserOrAReason` failed before the fix.

## Beside a writer of 0.5.0

That writer lacks the call, and the first fix took this for "no user and no reason". A model that tested the fix saved the payment twice that way.
The import now reads the transaction from the log itself, at the cost of one read from storage. Refusing was not chosen, since a schema and its data could not have shared a name until the upgrade.

Both cases of `ImportBesideEarlierWriterTest` failed before this.
