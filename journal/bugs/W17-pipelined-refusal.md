# W17: a pipelined write was saved after its retry was told `conflict`

## Found by

A model that checked a record of clients' calls against the promises.

## How it showed

A swap lay in its socket behind two other requests. Its retry got `conflict` on another peer, and then it was saved.

## Cause

A request is dated by its connection's last reply, which says nothing of when a client that pipelines sent it.

## Fix

While the writer remembers a key's refusal, that of W18: the held request has no higher `attempt`, and does not commit, whatever its date and whether or not the retry was changed.

Beyond that it needs a true date, and the only one is the opening of its connection. The peer now sends that too. A keyed request whose connection is older than a forgotten refusal is `unavailable`, and the peer closes the connection so that the next try succeeds. So it never commits, however long it was held up.

## Cost

That of W18. A connection that stays open while the whole store of refusals turns over gets one `unavailable`.

## Tests

Those of W18, and the check `pipelined_refusal`.
