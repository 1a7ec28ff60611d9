# S81: a search of the log of reads still missed replies that showed a claim

**Found by** a model that tried to break the fix of [S72](S72-log-of-reads.md). It missed exports, errors, tuples, a claim's number in a plain attribute, and columns that `:keys` named like such an attribute.

**Cause.** That fix guessed from the schema which values could identify a record.

**Fix.** The schema is no longer asked. Every value of a type that could be a name is hashed, and so are the words of an error. An export counts as showing anything.

An older check showed a further fault. Since JSON refuses a map with the keys `:a` and `"a"`, a request with one was cut short in its row. It is now kept whole, as EDN.

**Cost.** A row takes 7 bytes for each distinct value, so the log reaches less far back. Exports, and replies of over 2,000 such values, come up in every search.

**Tests.** `ReadLogTest.aSearchFindsAClaimWhereverAReplyShowedIt` and `noRequestBreaksASearch`.
