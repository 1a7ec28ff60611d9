# L42: a founder's host that ran from an old image outranked the majority

Found by a model that tried the fixes of [L30](L30-a-founder-with-an-old-cluster-file.md) and [L31](L31-founders-outvote-a-grown-group.md).

**How it showed.** A once-lone founder ran for a few seconds from an old image, with its old transactor and indexer. When the other two members started, they dropped an acknowledged write, or never voted.

**Cause.** [No rule](../former-groups.md) can keep such a host from starting. It took a higher epoch and higher ballots, and the others copied them.

**Fix.** A member that learns of a whole change in which its incarnation had no part sets its journal aside, as after a missed recovery. Reports and copies from before such a change are dropped. This loses nothing, since the later group took over all that was committed before, and has had no vote from that journal.

**Limit.** By reading, that host's keeper is not reset. Segments that its old indexer stored or deleted meanwhile can clash with the true ones. Wipe such a node before the others start.

**Test.** `FormerGroupTest.whatTheyDidWithClientsAsOldAsThemselvesOutranksNothing`.

**Cost.** A member that was merely down through a change also catches up as on an empty disk, and leaves `*.given-up` files.
