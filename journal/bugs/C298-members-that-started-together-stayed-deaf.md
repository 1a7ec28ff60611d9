# C298: with two retired nodes, a cluster did not come back from a power cut

Found by a model that tested the operator's tools. The fix of [S77](S77-a-peer-trusted-a-former-group.md) caused it, and no release had it.

**How it showed.** Every member voted, and refused every caller for good, since it had not heard who was revoked.

**Cause.** Before it believes the access list, a node asks the members about listed nodes that are outside the group. Members that lacked the list refused that call to each other.

**Fix.** It is one of the calls by which the group forms. So is the one by which a member with an unreadable journal asks for another's group, which was found by reading.

**Tests.** `TlsNetworkTest.aNodeOnlyHelpsTheGroupToFormUntilItKnowsWhoIsRevoked`, which was extended with the fix. The first cases of this and of C299 then held on the real programs, in one run each.
