# C227: a provider's new key got a final refusal

**Found by** a model that tested rights, and by one that tested Varve against what providers document.

**Cause.** For five seconds after a fetch, a node took a key that it lacked for one that did not exist. And it fetched only when no key matched the token's header, so never for a key without a `kid`.

**Fix.** A token whose key is unknown is `unavailable` until a fetch has succeeded that began after the node first met it. That goes for a bad signature too, if the provider does not name its keys. Any other bad signature is refused at once, since that is what a forgery looks like, but it starts a fetch.

**Cost.** A forged token of those kinds waits up to five seconds for its refusal. The provider is asked no more often than before.

**Tests.** `SignInTest.aNewKeyIsNotRefusedBeforeTheProviderHasBeenAsked` and `aNewKeyUnderTheOldNameIsFetched`.
