# W225: `create` from an early image makes a second database with the same identity

Open. Admitted in the manual, and listed by a model that read it.

**Cause.** `init` draws the identity, and `create` takes it from the cluster file. With an image of the operator's directory from between the two, and every node emptied, `create` reads the same bytes as the first time.

**Remedy, not tried.** Draw it in `create`. Certificates' greetings, the signing key and backups take it from the cluster file, so each must then learn the drawn one, as after a `recover`.

**Test.** `CreateTest.aSecondCreationOnEmptiedNodesHasAnotherIdentity`, which is expected to fail.
