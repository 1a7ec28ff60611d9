# W248: a peer that ran on across a second `create` mixed the two databases

Found by a model that tried the fix of W225.

**How it showed.** Every node but one peer was emptied, and `create` was run from an image of the operator's directory. That peer answered with facts of both databases, under the first one's identity. A write that named the first changed an entity of the second. Both showed in two runs of two, and neither after the peer's restart.

**Cause,** by reading. The greeting between nodes has only the cluster's identity and the era, which the two share. Why the writer accepts the first one's name was not traced.

**Fix.** The greeting carries the identity with which the database was put into the cluster. A member reads it from its catalog. Every other node, connection, import and continuous backup takes it from the first member that says one.
Two that differ exchange nothing, also on a connection that was made before one of them knew. A member with no catalog takes no write from a client that has a database. A client starts afresh when most members that answer are of another.

**Rejected, by reasoning.** Checking where the catalog is read: the old indexer's trim and the old peer's writes read none first.

**Cost.** Sixteen bytes in the greeting, which 0.5.0 passes over. Nodes that connected before `create` connect once more.

**Tests.** `testing/checks/peer_mixes_two_creations.py` failed before. With `--all`, the transactor and the indexers stay up too. `TlsNetworkTest` and `CreateTest` have the parts. No test keeps a relay or a backup up.
