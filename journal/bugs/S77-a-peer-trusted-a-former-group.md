# S77: a peer took an old access list from a former group

Found by a model that tried the fix of [L30](L30-a-founder-with-an-old-cluster-file.md).

**How it showed.** A once-lone founder started first, on an old disk. The writer refused it, but a peer with the current cluster file served a token that had been revoked since.

**Cause.** Only clients that count votes had the guard. A glance believed any member, even one that named an earlier group than the peer knew.

**Fix.** Both use one check, `Growth`. A glance keeps only the answers of the newest known group.

**Test.** `FormerGroupTest`, for a peer that starts and one that has run throughout.

**Cost.** One more round trip when a peer starts or the group changes, if its file lists added nodes outside the group.
