# W10: after a `recover` that loses transactions, the past changes

## Found by

A model that tested storage.

## How it showed

The numbers of the lost transactions were given again under the same `db`, so a read as of one changed its answer. A transactor that stayed up stalled.

## Cause

`recover` records no fork, and asked nobody how far the log had got.

## Fix

`recover` forks the database in its place (`Recovery`). It records an ordinary `Fork` in the catalog, settles the lost dates and draws new ranges of ids,
so all that guards a restored database applies. The new id is recognisably derived from the old, and `DatabaseInfo.stored` gives the identity that cluster
files, segments and signatures keep. So no stored format changes.

Each recovery begins an `Era`. A transactor, indexer, relay or peer belongs to one for the life of its host. It says so in its greeting, and deals with no
node, log member or catalog of another. When it hears of a later one, its process closes it and starts another, while a Java `Connection` stays closed. An import fails, since it would go on past a gap. A
transactor's file of current values is of one era too. The catalog changes last, so nothing is served or written between the recovery and its fork.

A lone member's wait for another node now ends in a recovery too, since its disk may be from before that node joined.

## Tried and failed

By reading only. Skipping the lost numbers needs a bound on them, and any record of one can go back with the same old disk. Numbers are also dense in
the Merkle tree. Forking only when something was lost needs a proof that nothing was, and only a client may know of an acknowledgment.

A Java `Connection` that opened the new database by itself caused W95, C102 and C103, and was deleted.

Refusing while a running node holds lost transactions was the first, partial fix. It stays, as a warning of a certain loss.

## Cost

Every `recover` changes the identity, even one that loses nothing, and later numbers need `db`. Caches start cold, and Java applications must connect again. In a cluster
that has been recovered, each node starts twice in its process, since it first takes itself to be of era 0: not measured. The greeting gains eight bytes,
which earlier releases pass over. Those releases are not held to an era. The simulation of the whole
system recovers only the log, with no eras.

## Tests

`RecoveryTest` in audit. `RecoverTest.nodesThatHeldWhatIsGivenUpStartAfresh`, on real processes. The check `recover_changes_the_past`.
