# C355: the test of a slow search failed now and then

**How it showed.** "a slow search does not override a later one" waited 30 s for a reply, in one run of a fresh clone.

**Cause, by reading.** The test pressed Find and left the page at once. The form changes the address first, and the page reads that in a later task. If the test's next address came before then, the first search was never sent.

**Fix.** The test waits until the slow request is held, and then for that request's reply. It is stricter, since it could pass before with no overlap at all.
