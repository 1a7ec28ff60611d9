# Giant reads on a full peer

`crowd.py` starts a cluster, fills one peer's caches over HTTP while claims are written, and then sends it
pulls, histories and diffs of a claim with 400,000 notes, six at a time. It prints each outcome and the
peer's peak resident size. Run it from the root of a checkout; it was written for commit `78344c8`.
