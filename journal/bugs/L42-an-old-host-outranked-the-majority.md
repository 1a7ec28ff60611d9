# L42: a founder's host that ran from an old image outranked the majority

Found by a model that tried the fixes of [L30](L30-a-founder-with-an-old-cluster-file.md) and [L31](L31-founders-outvote-a-grown-group.md).

**How it showed.** A once-lone founder ran for a few seconds from an old image, with its old transactor and indexer. When the other two members started, they dropped an acknowledged write, or never voted.

**Cause.** [No rule](../former-groups.md#what-no-rule-can-do) can keep such a host from starting. It took a higher epoch and higher ballots, and the others copied them.

**Tried, and undone.** In a5facd6b, a member that learnt of a change in which its incarnation had no part set its journal aside at once, and began empty. That caused [L45](L45-the-only-journal-set-aside.md) and [C253](C253-a-missed-change-counted-as-a-lost-disk.md).

**Fix.** [The design](../former-groups.md#when-a-former-group-has-run) has the reasons. Nobody listens to a member that a finished change has left behind. That member hides its journal, sets it aside once it hears a voter, and counts as no lost disk.
The same mistake was in four more places, found by reading:

- Its writer went on to the later members, among whom its epoch could be another writer's.
- Its indexer could overwrite a catalog that happened to have the version of its own.
- Its keeper told the others of the old indexer's deletions, and segments of the two histories could share a name.
- Its transactor and peers kept what they had read. A run without this part left the peer answering `not-ready`.

**Cost.** A member that missed a whole change, while any member also restarted, copies the tail afresh, leaves `*.given-up` files and causes one change of writer. Keepers doubt their deletions after each change of the group. `segments/deleted` has eight more bytes, which 0.5.0 passes over. Job numbers start at random.

**Limit.** What the old host acknowledged by itself is only in its `*.given-up` files. An independent try found three cases that this missed: [L53](L53-an-old-image-with-its-own-programs.md), [W244](W244-a-peer-kept-a-former-groups-history.md) and [C281](C281-a-token-added-on-an-old-image.md).

**Tests.** `FormerGroupTest`, which also cuts all power at every fifth step of the meeting; `bin/simulate --growth`, with the plant `keeping_a_former_journal`; `LostListTest` for the deletions, which 15 seeds of the simulation did not find; and `testing/checks/host_on_an_old_image.py`, of which 0 of 4 held at 4aad3429.
