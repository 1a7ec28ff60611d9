# 500 peers on 220 cores

## The question

**Do 500 peers hold the steady full load on at most 220 cores, with 400 million facts? Where does the time go, and what is the highest rate that holds?**

0.6.0 held it on this store with 382 cores. On 218 cores and 5 billion facts, [the short path did not](where-the-time-goes.md): the relays and their links gave out.
Since then relays keep stamps and rosters, replies are smaller, overload and loading have new rules, and the yardstick sends what Varve sends.

One machine cannot answer this. 500 peers need about 250 GiB, and 32 cores run only 75 of them, with no real round trip and no link to fill.
Nor can a smaller cluster, since the p99 of all is set by the slowest of many machines.

The question first took in cold starts, a killed relay and the loss of a zone. They were left out, because one machine does not yet hold cold peers, and so can still teach us about them.

The import needs only 62 cores. The machines of relays and peers are added as it ends.
