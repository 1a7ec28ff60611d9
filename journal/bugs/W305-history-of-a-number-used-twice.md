# W305: a history by claim number left out a deleted claim that had the number

## Found by

A model that tried the manual's excuses (the check history_of_a_number_used_twice).

## How it showed

A claim with a reserve of 90,000 was deleted and entered again with 100. The history of its number showed neither the 90,000 nor the deletion, and gave no hint. Only the console listed both.

## Cause

A lookup ref resolves to one entity, and nothing in a reply could tell of another.

## Fix

A history and a diff list the value's other holders up to their basis. `PastHolders` reads them from the value's own history, in the caller's view, so rights and withholdings apply by themselves.
A lookup ref inside the value, as in a composite of a claim and a date, stands for each of its own holders.

An export, and a query or `datoms` of a history view, had the same gap, and have no place for such a list: an export's statement is signed for one entity, and a CSV has only rows.
They now refuse a lookup ref whose value has had several holders, and name them. Under a policy an export is resolved in the caller's view, so that the refusal names no hidden entity.

Other ways:

- **Merging the holders' changes into one history.** Programs that replay a history would mix two claims.
- **A header on a CSV or a stream.** It is lost as soon as the rows are saved.
- **Having the peer read the holders after the relay's page.** That was built first, to leave the protocol alone. It made such a history two calls, which `EitherPlaceTest.aShortReadIsOneCallEvenByDate` caught.
  The relay now sends them with the page. `QueryProtocol.ENGINE` rose, so relays and peers of 0.6.0 decline the call and never meet the longer reply.

The console asks by id, and already shows every holder above a record.

## Cost

For a history by lookup ref the relay reads the value's own history too, from storage if it is not cached. That was not timed. A history by id costs one byte more.

## Tests

`OtherHoldersTest`, and `test_a_history_names_the_other_holders_of_a_number` through HTTP and a relay. `EitherPlaceTest.aRelayNamesTheOtherHoldersOfANumber` compares a relay with a peer.
