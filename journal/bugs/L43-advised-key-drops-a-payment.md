# `varve transact` dropped a payment once it had been given the key that it asked for

## Found by

A model that tried to break the fix of W168.

## How it showed

0.5.0 had saved a payment as `K/2`, and the user gave it that key, as advised. A later, equal payment without a key drew `K/2` too, and was taken for saved.

## Cause

Since [W168](W168-moved-payment-saved-twice.md), a drawn number could be one that a keyed transaction of the same input has.

## Fix

Such an input is `invalid` before anything is saved, and the message asks for a key.

## Not chosen

Passing over the taken numbers would make keys depend on the keyed transactions again, which was W168.

## Cost

None.

## Tests

`RunKeysTest.aPaymentDoesNotDrawTheKeyThatAnEqualOneWasGiven`.
