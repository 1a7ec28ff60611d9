# W248: a peer that ran on across a second `create` mixed the two databases
Status: open

Found by a model that tried the fix of W225.

**How it showed.** Every node but one peer was emptied, and `create` was run from an image of the operator's directory. That peer answered with facts of both databases, under the first one's identity. A write that named the first changed an entity of the second. Both showed in two runs of two, and neither after the peer's restart.

**Cause,** by reading. The greeting between nodes has only the cluster's identity and the era, which the two share. Why the writer accepts the first one's name was not traced.

**Left to try.** Have the greeting carry the identity that `create` drew. No fix has been attempted.

**Test.** `testing/checks/peer_mixes_two_creations.py` is expected to fail.
