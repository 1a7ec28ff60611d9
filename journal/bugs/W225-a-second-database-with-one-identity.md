# W225: `create` from an early image made a second database with the same identity

Admitted in the manual, and listed by a model that read it.

**Cause.** `init` draws an identity, and `create`, `up` and `restore` took it from the cluster file. With an image of the operator's directory from between the two, and every node emptied, they read the same bytes as the first time.

**Fix.** A database shares its cluster's identity only if the process that makes it has itself drawn that. Otherwise it draws its own, and is like a recovered one: the cluster file, keys and segments keep the cluster's identity, and replies and checkpoints give the database's. Nothing was lost, so requests need not name it.

**Rejected, by reasoning.** Drawing the cluster's identity again: the hosts have the file and the key by then. Reserving half of the identity's bits for `create`: a directory that 0.5.0 initialised for a later restore would stay exposed.

**Cost.** After `init`, the `db` of `/health` and of the cluster file is not the database's. The catalog records the step as a fork at t = -1. A node of 0.5.0 would take that for a restore, so a new cluster needs this release throughout.

**Tests.** `CreateTest.aSecondCreationOnEmptiedNodesHasAnotherIdentity`, and `testing/checks/twice_from_one_image.py` for all three commands.
