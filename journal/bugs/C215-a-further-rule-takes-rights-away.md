# C215: a further rule took rights away, and a ref from another region blocked a deletion

## Found by

Two models: one tested rights on a cluster, and one reviewed the causes.

## How it showed

With a `where` rule for each of two regions, a supervisor could not move a claim between them. Beside a conditional `withheld` rule, an admin could not move a note. A southern adjuster pointed a ref at a northern note, which the north then could not delete.

## Cause

The guard compared rules, and not what they allow. Any conditional `withheld` rule made its holder a limited writer. Nothing checked the target of a plain ref.

## Fix

Rights are compared attribute by attribute. Whoever may write everything is refused only a gain on an entity that has a withheld fact. A limited writer refers only to new entities, to those of which they see a fact, and to those that no limited writer could delete. The first version lacked the last, and so stopped the manual's adjusters from naming a party.
Letting the deletion retract hidden refs was rejected: the north would change southern records, and could orphan payments that it cannot see.

## Cost

A group that sets refs to entities that another group writes must read one of their attributes. A ref that was stored earlier, or whose target has since moved, still takes an admin to delete that target. That part is open, and `GuardedWritesTest.aRefFromBeforeAMoveBlocksNoDeletion` shows it.

## The ref that a move leaves behind

A northern claim refers to a claim that an admin has since moved south. The south deletes its claim. Three things can become of the ref:

- It is retracted. Then the south has changed a northern record, which no rule lets it write.
- It stays. Then `db/retractEntity` has reported success and left a ref to an entity with no facts, which it promises never to do.
- The deletion is refused, and changes nothing.

The move cannot prevent the case either. It would have to be refused, though admins may move any claim, and a change of policy leaves the same refs behind with no move at all.
Only the refusal breaks no promise, and the manual has always said that such a deletion is `forbidden`.

A second model weighed this afresh, by reading, and agreed. It rejected two more ways. A move that retracts the refs across regions would lose facts that auditors read, and that nobody asked to retract.
A deletion that waits for the north would report a change that it had not made. Nor would guarding moves help with the refs that 0.5.0 stored.
An admin is not the only way out: the north can retract its ref, and the south can then delete.

## Tests

`GuardedWritesTest.aClaimMovesBetweenTwoRulesThatAllowTheSame`, `anAdminMovesANoteUnlessThatShowsHerWhatIsWithheld` and `noRefFromAnotherRegionBlocksADeletion`. `onlyItsOwnRegionRetractsARefFromBeforeAMove` shows the refusal and the way out.
