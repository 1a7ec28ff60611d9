# Giant reads on a full peer

`crowd.py` starts a local cluster and fills a peer's caches while writes go on. It then asks for a claim of
400,000 notes, alone and six times at once, and prints each outcome and the peer's peak resident memory. It
applies to commit 2786433. Run it from the root of a checkout:

```sh
python3 journal/experiments/read-memory/crowd.py
```
