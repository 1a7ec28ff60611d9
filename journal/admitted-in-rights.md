# What became of the faults that were admitted in rights

| Row | Fault | Outcome |
| --- | --- | --- |
| A1 | `db/unchangedSince` passed a hidden change | Fixed as [W170](bugs/W170-guard-on-a-hidden-change.md) |
| A2, A3 | Shared and deep parts were missing | Fixed as [W200](bugs/W200-shared-and-deep-parts.md) |
| A4 | A cycle of owners hid records | Fixed as [W202](bugs/W202-claim-made-as-a-note.md) |
| A5 | A claim that was once linked as a medical note stays hidden | It stays hidden until an admin frees it. See below |
| G1 | A note that was also a medical note showed | Fixed as [S61](bugs/S61-note-also-linked-as-medical.md) |
| G2 | A part stayed behind when its claim moved | Fixed as [S63](bugs/S63-component-stays-behind.md) |
| G4, G5 | Rights outlasted a sleep, and lasted as long as a kept value | Fixed as [S60](bugs/S60-views-outlast-the-lease.md), and for tokens as [S78](bugs/S78-token-lease-in-sleep.md) |
| G7 | `whereGroup` matched a role's group | Fixed for the rule's own group, as [S64](bugs/S64-region-named-after-a-role.md). Any other group that people of several regions share still matches, since nothing tells it from a region |
| G9 | A hidden unique value can be guessed | [No fix exists](rights-one-rule.md#why-a-hidden-unique-value-can-be-guessed) |
| B1 | A caller's past answers change with their rights | [Withholding needs that](rights-one-rule.md#why-the-newest-rights-decide-what-is-seen-of-the-past). For claims that move it is a choice. The README says what happens |
| B7 | A view's `db(basis)` took twice its limit | Fixed with [C212](bugs/C212-view-log-step-has-no-limit.md) |
| B7 | A request without `Host` is answered | Unchanged. Varve never reads that header, so refusing would guard nothing |
| B7 | The manual named two tests that were gone | Every test class that docs/simulation.md names exists. [The other two items](admitted-in-writes.md) were those of writes |
| T5 | Views were unchecked under faults | Partly done. `FilteredViewTest` has their deadlines and leases, the node's `SmallHeapTest` their memory, and `FailedStepTest` their iterators. The random simulation and the fault tests still set no policy, and have no peer on Java 21 |
| T6 | The model had been changed to agree with the code | `ManualRightsTest` has one that was written from the manual. See below |

## A claim that was once a medical note

An unlinked medical note must stay hidden, and its history is the same as that of a claim which was linked by mistake. So no rule can free one and not the other, and an admin has to say which it is.
Giving it a new owner says so, as `CoveredRecordsTest.anAdminFreesAClaimThatWasOnceAMedicalNote` shows. There is no operation that leaves it with no owner at all.

## The model now judges refusals too

At first Varve could refuse any write that the model allowed, so the test could not have found [C215](bugs/C215-a-further-rule-takes-rights-away.md). Now the two must agree both ways, which found [C293](bugs/C293-part-of-itself-in-a-cycle.md).
The test also compares subscriptions, streams, pages, joins, nested pulls, `Entity.get`, exact diffs and the outcome of `with`.
It tries a function's read, `db/unchangedSince`, lookup refs, upserts, writes on past transactions, and exports with a hidden fact.
Specs, refs in tuples and entities with idents have only tests by example.

The model that made these changes to the test had read the code:

| Change | The manual's words | Why |
| --- | --- | --- |
| A ref may lead to an entity that no limited writer could delete. Otherwise the writer must see a current fact of it | Rule 4 of "Writing" | The manual had gained the exemption |
| A component's ref to its own entity is refused | Rule 3: "only of new entities", "in no cycle" | Refusals had not been compared |
| Built-in attributes count, both for who is limited and for a gain of rights | "Every attribute", and rule 6 | Seeds 4, 5022 and 5026 disagreed |
| A tempid that upserts is no new entity | "Others can still add a new entity to such a list" | Seed 5001 disagreed |
| A hidden composite stops a deletion | "If `db/retractEntity` reaches a hidden fact" | Seeds 5055 and 5065 disagreed |
| A rule that lists an attribute goes on naming it after a rename | docs/data-model.md: "Renaming keeps the old name as an alias" | Seed 3000 disagreed |

The last looked like a leak, since docs/rights.md spoke only of "present names". But it is the very attribute that the admin listed, its old name can be given to no other, and the code of 0.5.0 does the same. That sentence now mentions aliases.

On seed 1002 the model ran for over a minute and was stopped, since it tried every path through the owners. It now works out what is covered once for each viewer.

With those changes it agreed with Varve on 366 seeds from 5055 on, and failed on none. `bin/test ManualRightsTest -DfirstSeed=5055 -Dseeds=50` runs other seeds than the usual three.
