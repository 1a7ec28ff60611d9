# W17: a pipelined write was saved after its retry was told `conflict`
Status: open

## Found by

A model that checked a record of clients' calls against the promises.

## How it showed

A swap lay in its socket behind two other requests. Its retry got `conflict` on another peer, and then it was saved.

## Cause

A request is dated by its connection's last reply, which says nothing of when a client that pipelines sent it.

## Fix

That of W18: the held request is a copy of the one that was refused, and does not commit whatever its date.

Left: as for W18. The date itself is still wrong, which matters once 8,192 other refusals have come between, or if the retry was a changed request.

## Cost

That of W18.

## Tests

Those of W18, and the check `pipelined_refusal`.
