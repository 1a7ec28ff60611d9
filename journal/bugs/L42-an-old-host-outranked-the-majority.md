# L42: a founder's host that ran from an old image outranked the majority
Status: open

Found by a model that tried the fixes of [L30](L30-a-founder-with-an-old-cluster-file.md) and [L31](L31-founders-outvote-a-grown-group.md).

**How it showed.** A once-lone founder ran for a few seconds from an old image, with its old transactor and indexer. When the other two members started, they dropped an acknowledged write, or never voted.

**Cause.** [No rule](../former-groups.md) can keep such a host from starting. It took a higher epoch and higher ballots, and the others copied them.

**Tried, and undone.** In a5facd6b, a member that learnt of a change in which its incarnation had no part set its journal aside. That ended this bug, but caused [L45](L45-the-only-journal-set-aside.md) and [C253](C253-a-missed-change-counted-as-a-lost-disk.md).
L45 takes only a power cut, where this takes an old image of a whole host, so the change was undone.

**Left to try.** Set a journal aside only on the word of a voter of a finished change, and only if it has epochs or ballots that the later group never took over. That host's keeper may also hold segments that its old indexer stored or deleted meanwhile.

**Test.** `FormerGroupTest.whatTheyDidWithClientsAsOldAsThemselvesOutranksNothing` is expected to fail.
