# Which node answered

## The problem

A caller checked that the other end held a certificate from the cluster's authority, and nothing more. With two of three
keepers down and their host names resolving to the third, an upload was acknowledged three times by one node. The log was
then trimmed, and losing that one disk lost the database. `varve member replace` at the old address stopped half way for
the same reason: the newcomer answered the probe that asked whether the old node was still there.

The log group did not have the fault, because its replies carry their sender's name. Segments, the feed and transactors
had no such stamp.

## Options

| Option | Verdict |
| --- | --- |
| Stamp every reply with its sender, as the log does | Changes the bytes of calls that released peers make, and the wrong node has acted by the time its stamp is read |
| Verify the host name in TLS | Two nodes on one host pass for each other, and a node could not move |
| Look the address up in the cluster file, inside the network | Keepers that joined later are known only from a ref, and a replacement shares its address with the node that it replaces |
| Put the node's name in `Address`, and compare it with the certificate | Chosen |

These were weighed by reasoning, and only the last was built. The three records that pair a name with an address
(`Cluster.Node`, `Keeper` and `Group.Member`) set the name in their constructors, so no call site changed and none can
forget. The name is left out of the encoding, which keeps stored refs and messages as they were. Over TLS an address with
no name is refused. Copies were already counted by keeper name, which is now proved.

## Name look-ups

Netty resolves a name on the event loop that connects. A caller retries a dead node every 50 ms, so with a resolver that
took 10 s, one dead node froze every live connection on that loop, and writes stopped for 40 to 66 s.

Netty's own DNS client would bypass the system's configuration, so look-ups run on threads of their own, one at a time for
each name. That alone would leave a restarted node unreachable for as long as the resolver is down. So after 50 ms the last
address is used, which is safe only because connections now prove whom they reached.

## Refused is not slow

A refused connection and one that timed out both failed as `unavailable`, and a standby took either for a dead writer. Only
a refusal, or a hang-up before the greeting as a proxy gives, is now a `Refusal`. Another node at the address is not one:
the caller's resolver may be the one that is wrong.
