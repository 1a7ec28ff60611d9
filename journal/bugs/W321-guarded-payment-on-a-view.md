# W321: the manual's guarded payment was wrong on a user's view

## Found by

A model that tested the clients.

## How it showed

A repeat of a saved payment returned false, or never returned.

## Cause

The recipe read `db/txKey`, which a rule with a condition hides.

## Fix

The recipe leaves the key to the writer. A payment over the limit is sent with a guard that never holds, and `KEY_REUSED` means that it is paid.
Looking the key up on the plain connection would work too, but would hand that connection to code that acts for a user.

## Cost

A payment over the limit now calls the writer, and stores a refusal.

## Tests

`GuardedPaymentTest`, with and without a policy, and `testing/checks/guarded_payment_on_a_view.py`.
