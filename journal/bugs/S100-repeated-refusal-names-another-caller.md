# A repeated refusal named the caller who had been refused first

**Found by** a model that tested the fixes of writes, as a lead. The fixer reproduced it in the simulation.

**How it showed.** Ann's request was `forbidden`. Bob sent the same request with the same key, and was told "the policy does not let ann@example.com make this change".
That says who tried a write, which no other call shows him. It was also untrue of his own request.

**Cause.** A reply is stored as text, and [W258](W258-refusal-not-repeated-to-another-caller.md)'s fix repeats it to others. Four of the writer's messages had their caller's name:
those of the policy, of a function that meets a hidden fact, and the two that ask for the admin role.

**Fix.** They say "this caller". Not repeating them would have brought W258 back, and a name cannot safely be replaced in a text that also quotes the request.

**Cost.** A program that logs such a refusal must add the name itself. Nothing is added to a read or a commit.

**Test.** `FinalRefusalTest.aRefusalNamesNobodySinceOthersMayHearIt` failed in all three cases before the fix. `AnswersTest` has the function's message.
