# `import --any-order` saved a payment again once it, and the lone one before it, had been given keys

**Found by** a model that tested the fix of [W294](W294-transact-saves-rekeyed-twice.md). Release 0.5.0 has it too.

**How it showed.** `transact` saved two payments as `K` and `K/2`. In the file, the first was given the key `K`, and the second a key of its own. The import saved the second again, and exited with 0.

**Cause.** It asked about the place of only the first transaction with its own key, since saved keys have no gap. That place was `K/1`, which was free because `K` stood for it.

**Fix.** A free `K/1` no longer ends the check. `transact` and the import take that rule from `PlaceKeys.endsWhereFree`.
They share no more of the check, since `transact` knows all its keys beforehand, and this import has no end.

**Cost.** At most one more call for an import. Nothing is on the path of a commit.

**Test.** All four cases of `RunKeysTest.norDoesItInAnImport` failed before the fix.
