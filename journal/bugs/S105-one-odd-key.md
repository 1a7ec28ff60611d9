# S105: one unreadable key stopped a provider's rotation

Found by a model that added an encryption key on the curve `BP-256` to a provider's set.

**How it showed.** Tokens of the new key stayed `unavailable`, and those of the withdrawn key went on working.

**Cause.** `JWKSet.parse` throws for the whole set if one key is odd, and a node keeps its old keys while fetches fail.

**Fix.** `Discovery` parses each key by itself, and skips one that fails in any way. A set with no readable key is an empty set, so it still withdraws the others.

**Test.** `SignInTest.keysThatCannotBeReadStopNoRotation`, with twelve odd members.
