# 500 peers on 220 cores

## The question

**Do 500 peers hold the full load on at most 220 cores, with 400 million facts, through cold starts and the loss of a zone?**

0.6.0 held it on this store with 382 cores. On 218 cores and 5 billion facts, [the short path did not](where-the-time-goes.md): the relays and their links gave out.
Since then relays keep stamps and rosters, replies are smaller, overload and loading have new rules, and the yardstick sends what Varve sends.

One machine cannot answer this. 500 peers need about 250 GiB, and 32 cores run only 75 of them, with no real round trip and no link to fill.
Nor can a smaller cluster: the p99 of all is set by the slowest of many machines, and a cold start by how many peers and relays ask at once.

The import needs only 62 cores. The machines of relays and peers are added as it ends.
