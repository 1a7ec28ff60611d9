# W152: a search of reads missed other spellings of a value

The search compares texts, and an instant, a UUID or a decimal has several. Each row now also holds the usual spelling of such a value, and a search looks for that too.
A literal inside a query's text is still found only as it was written. Test: `ReadLogTest`.
