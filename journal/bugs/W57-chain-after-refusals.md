# W57: the peer's own resend broke a chain with a false `lookup` conflict

## Found by

A model that tested the clients.

## How it showed

Once a chain's first key had been refused, or 8,400 other keys had, its first transaction was saved and later ones were refused.

## Cause

The writer hands back an attempt whose ticket is too old. The next in the chain took that for a verdict, or arrived with a newer ticket before the first came again.

## Fix

`Returns` remembers for three seconds the keys that were handed back or met a passing failure, until each is judged. An attempt that names one is sent back in the same way, with no refusal recorded, so the peer sends them again in order.

## Cost

A chain whose first transaction is never sent again is refused three seconds later than before. If a peer takes longer than that to send it again, the false conflict is still possible.

## Tests

`FinalRefusalTest.aChainStaysInOrderWhenItsFirstIsHandedBack`. The check `chain_after_refusals`.
