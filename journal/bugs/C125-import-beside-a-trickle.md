# C125: beside a few small writes a second, an import of documents stalled

**Found by** a model that tested the core.

**How it showed.** The import stopped after 167 documents of 500 KB and gave up, saying that indexing had fallen behind. The indexer was up to date.

**Cause.** A chunk of novelty is dropped once all its frames are indexed, and was closed only by its count of frames and links. With a steady writer the open chunk always had a newer frame than the root,
so its indexed documents counted against the writer's limit for some 4,000 more transactions.

**Fix.** A root that reaches into a chunk of over 1 MiB closes it, so the next root drops it.

**Tried and failed.** By reading only: closing a chunk at some size. A size that suits a transactor is more than the whole limit of a small embedded database.

**Cost.** At most one more chunk for each root. Not measured.

**Tests.** `NoveltyTest.aTrickleKeepsNoDocumentsThatHaveBeenIndexed`; the check `import_beside_a_trickle`.
