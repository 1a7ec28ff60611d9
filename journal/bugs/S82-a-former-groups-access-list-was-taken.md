# S82: a node that started as a former group met the present one took its access list

Found by the model that fixed [L42](L42-an-old-host-outranked-the-majority.md), in a simulated test for C281. It was not tried on the real programs.

**Cause.** The node asked for the list, and then whether that member knew of the later nodes. Between the two, the member had learnt of them.

**Fix.** The second answer names the member's group, and counts for nothing if that has left the first one's behind. Every node also fetches the list afresh when its group turns out to have been left behind, since the versions may repeat.

**Test.** `FormerGroupTest.aNodeThatStartsAsTheyMeetDoesNotTakeTheirAccessList`.
