# The fixes between 0.4.0 and 8a3900f3

This is what users could notice of each. [bugs/](bugs/) has the causes.

## In the log and storage

- A trim or a deletion that was decided before a `recover` takes nothing after it, however long it was held up.
- Segments stay in sight when a `recover` loses a keeper's addition, even if every keeper restarts.
- Log members that start on empty folders no longer adopt a lagging member's log when they are the majority. They wait for their disks, or for `recover`.
- A number, date or id that `recover` may have lost never means something else, and nodes that held one start afresh.
- Damage to a sealed transaction in a member's log costs nothing, and writes go on after a `recover` that leaves the log behind the index.
- A log member notices when its files are removed or its folder is moved under it, and stands aside.
- A lone log member gives up no unreadable bytes, whichever other storage nodes are listed, and even if those bytes name its group.
- A failed sync no longer makes a member forget the others' clocks, and retired founders that stay silent no longer fail a command.
- A log group that grew from one member loses nothing when that member starts on an old or empty disk.
- A lone log member, as in an embedded database, reports damage to its last acknowledged write. Each commit there takes a second sync.
- One fast clock no longer dates transactions in the future while a log member is down.
- Schema changes, checkpoints, exports and the revocation list go on after every founding storage node has been replaced.
- `recover` takes the lost node out of the log group, so that its return loses no later write. It needs an answer from most members, and changes nothing while writes are possible.
- `member remove` and `member replace` refuse to strike off a keeper that may hold the last copy of a segment.
- `member replace` refuses an heir that is a member already, and when run again goes on with the heir that it began with.
- Two lost members of five can be replaced, one after the other.
- A storage node that leaves loses its certificate.
- An indexer that was replaced while it was paused or stuck stands by again, and a run that is out of reach is rebuilt though indexers take turns.
- A slow standby indexer no longer holds indexing up.
- With one log member down, a failed sync or a passing full disk on another stops writes only while it lasts.
- The last commits can be read though the writer and a standby that was taking over are both lost.
- A backlog of facts in tens of thousands of attributes no longer runs the indexers out of memory.
- Nodes that stay up through a `recover` go on following revocations.
- `recover` refuses to give up transactions that a running node holds, and says which they are.
- A jump of the machine's clock that lasts under a minute no longer dates later transactions in the future.
- A merge that has no room no longer stops writes: keepers leave 5% of a disk, up to 256 MiB, to the log. Replaced runs are deleted though the disks are full.
- One storage node that stays down no longer fills the disks of the others with the log tail.
- A `member` command that starts in an outage, or beside another, changes only the nodes that it names. `add` and `replace` refuse an older copy of the folder.
- A node that missed the replacement of every storage node that it knows finds the new ones.
- A large transaction no longer stalls readers or deposes the writer on a link of 100 Mbit/s.
- Giving up damage with `recover` has the same guards as giving up a member. A member that starts on a disk from before a `recover` sets its log aside.
- A storage node that has left, or that `recover` gave up, cannot join the log group.
- Rebuilding a large run takes bounded memory.
- A storage node leaves another database's segments alone even if their `deleted` file is missing or damaged.
- A keeper's copy, the log's tail and merged stretches are dropped only after the copies that remain have been read. `member remove` could delete the last sound copy of a segment.
- An indexer that missed a `recover` drops nothing that the recovered database needs.
- Running keepers restore a keeper list that a `recover` put back. They went on by the lost one, and segments that had moved were not found after a restart.
- `can-lose` no longer counts the copies of a keeper that is handing them over.
- A flush is bounded in facts as well as in bytes, so that a backlog of very small facts fits an indexer's heap.

## In transactions and the writer

- If the writer is lost in a burst of refusals, a resend gets its own refusal or a fresh verdict, and not `refused-before`.
- A transactor passes over a file of current values or a filter that it cannot read. It could commit a value without retracting the old one, or stop writing.
- A hung disk under the writer's cache files no longer stops writes.
- A retraction or a `db/unchangedSince` that names an entity by an id in quotes, or by an ident without its colon, is refused. It was acknowledged, and did nothing.
- `db/unchangedSince` on an upsert fails if its entity has been deleted since.
- A lookup ref under a reverse key is refused if its attribute is unknown or not unique. It made two new parents.
- Predicates on a composite are run when only its sources are written.
- An import of short transactions that retract long values no longer deposes the writer.
- A transaction that names the key of an earlier one waits for it, even if that one is sent again meanwhile. It could get a false `lookup` conflict.
- Sending a large saved transaction again gets its first reply, and no longer runs the transactors out of memory.
- A call that retracts an entity is a `contradiction` with another call or swap that changes one of its components, or a ref to it.
- `db/retractEntity` also retracts the tuples that refer to the entity.
- A transaction that touches many or large entities no longer runs the transactors out of memory.
- Many `db/ensure` checks in one family, or a new constraint that the data does not meet, no longer hold up other writes.
- Making an attribute unique just after indexing it no longer stops writes for minutes.
- A composite of an existing attribute needs the admin role, since it can constrain that attribute.
- The last sixteenth of each limit on a schema is kept for admins, so that a writer cannot use it up.
- A function or predicate that never returns is refused after 30 s, and no longer stops other writes.
- Any `Error` that a function throws refuses its transaction, and a read that fails beneath a function fails the transaction even if the function catches it.
- While indexing is behind, a transaction that would take the backlog far past its limit is `overloaded`. It could run every peer out of memory.
- A second process with a transactor's name, such as its old machine, no longer keeps the lease and stops writes.
- A writer that lacks a function of its predecessor answers its calls with `unavailable`, not `invalid`, and hands back as soon as it can.
- The manual's recipe for effective dates keys an entry by its claim, and not by the claim's number, so that a renumbered claim cannot get two reserves for one day.
- A speculation on a past value refuses the id of an entity that was made later, and takes an attribute's later name.
- Resends that queue behind their first attempt get its reply at once, and no longer wait for the log one after another.
- A transaction that names the key of one sent with `transactAsAdmin` waits for it. It could get a false `lookup` conflict.
- A chain of transactions stays in order when the peer has to send one of them again. Later ones could get a false `lookup` conflict.
- A transactor that warms up from storage fetches no more at once than its heap holds.
- A writer that cannot reach the keepers of segments makes way for a standby that can.
- An `Error` no longer ends a transactor's main task or its warm-up unlogged.
- A request that was pipelined, or that a proxy held up, no longer commits after its key was refused, whether or not the retry was changed. That lasts while the refusal is [kept](../docs/guide/transactions.md#retries), which is at least 10 minutes.
- A value can be retracted from, or added to, a list that is too large for any read.
- `db/unchangedSince` sees a change to a part whose attribute has since ceased to be a component's.
- An import whose transactions are slow to judge, as `db/retractEntity` is beside many tuples, takes turns with other writes.
- Retracting a value that is not held no longer gives an older entity its composite.
- For a many-valued tuple of refs, a list of lookup refs is one tuple. With numbers as their values, it was saved as several tuples of raw ids.
- A standby whose own answers from storage come late, as on starved cores, waits longer before it replaces a silent writer. So does one whose writer still answers it, or has lately been slow.
- A transactor that has not reached the log group for 10 s fails its health.
- A function or predicate that fills the heap, or exits, no longer ends a node. It runs in a process of its own, and only its transaction is refused.
- An import of transactions with costly functions or predicates goes on in smaller calls. It could give up after three minutes, though it was saving.
- A function that throws a `VarveException` with no message refuses its transaction. It was never answered.
- Speculations with a time limit of under a second can no longer start any number of function calls that never return.
- A transaction whose function calls return over 128 MiB between them is `too-large`. It could run the writer out of memory.
- When functions pass their limit of time or heap, resends that waited meanwhile, and later copies over HTTP, get the same `too-large`. Each ran them again, so the caller might never hear it.
- A predicate that never returns, in an import, holds up other writes for a second and not for minutes, and the import hears why it failed.
- A speculation whose key is already saved gets the first reply, or `key-reused`, as a write would. It was applied a second time.
- Long values of attributes that were defined after many idents no longer run the transactors out of memory.

## In queries and values

- A short query no longer times out by resting for other reads. None rests in the second half of its time limit.
- `entid` finds the entity of a lookup ref or an ident's text that the query built, and refuses any other text or tuple. Where a pattern needs an entity, such a value or a result of `tx->t` is `invalid`. Each matched nothing.
- `min` and `max` of a computed amount and a decimal that was given as text return a decimal. They returned the text, which later steps compared and sorted as text.
- A number or an id that a query computes from its arguments is `lost-history` if a restore may have lost it. Send `db` with such a query.
- A record is never made of the wrong pull, nor of nulls for an entity that was not read. A pull drops no attribute for its key, and its default for a double is a number in JSON.
- A given value matches attributes of several types by whichever function, rule, map or list it is passed on, and a long list of them no longer times out.
- A number in a list of tuples matches a function's result by value. A name with no entity sorts before every number, and `==` no longer takes it for -1.
- An answer as of t stays when a name that the query pulls is given later.
- A total no longer counts rows twice while large transactions are committing.
- A `java.sql.Timestamp` keeps its microseconds.
- Queries with rules that use each other no longer deadlock a peer.
- URIs that differ only in case are two values in every part of a query, in EDN sets, and for `Fact.equals`.
- A query's arguments and constants have their attribute's type everywhere: in functions, tuples, defaults, sorts, aggregates and lists of tuples. An ident or a lookup ref names the same entity in a call as in a data pattern.
- An ident that is unknown today is an error in a query, and an ident's new name reads the past.
- Neither the spelling of a joined decimal, nor a function's failure inside a rule, `or` or `not`, depends on the plan.
- `longsAsStrings` leaves every entity id a number.
- Records no longer get nulls from `:keys` with a namespace, from renamed attributes, or for two components on one ref, and keep nested entities that have none of their values.
- The default of a pull and the constants of a query cannot be changed through a result.
- Every keyword that can be saved can be written and read in EDN.
- `median`, `avg`, `variance`, `stddev` and rounding are right at the ends of the numeric types, or `invalid`.
- A regular expression that reads nothing, and layered rules with `longsAsStrings`, no longer run for ever.
- `longsAsStrings` covers sets, columns that can also hold ids, and the tuples of a conflict.
- Over HTTP, a map is taken for a database only where `:in` has a source.
- The dates of a query no longer depend on a peer's JDK.
- `Basis.atLeast` keeps the greatest of its numbers, and `datoms` refuses a null component. A `float` in EDN, and a `bigint` such as 1e1024, are read back as they were printed.
- A speculation has no bookmark, and its cursor no longer pages the real transaction of the same number, or another speculation.
- A query that ran on several threads no longer keeps a turn from other long queries.
- `longsAsStrings` gives a long as a string though it is compared with an entity, or joined with any attribute's values.
- A rule's constants, and the keys of a map or a set, serve attributes of several types in one query.
- Recursive rules that are asked backwards no longer try every pair of entities.
- A query's time limit ends slow searches of many short texts.
- CSV refuses half a surrogate pair, where it wrote a question mark.
- A diff of an entity with a very long list no longer has to wait until that is indexed.
- A past answer no longer changes when a default, or a value matched with any attribute, later becomes an ident.
- A value in a list of tuples finds the rows that it finds as an argument. `get-else` types its default though its attribute is a parameter, and `get` finds a key that a function made.
- Scans, histories and diffs refuse an ident that is unknown today, and read the past by an ident's new name.
- A long text can be matched with the values of any attribute.
- A record refuses a list where it expects one entity, where it took ids for values, and an unknown attribute in a query's pull, where it gave null.
- `pullMany` on a speculation takes lookup refs of an attribute that the speculation made.

## In commands, imports and backups

- In a restored or recovered database, an id or a number that may have been lost is `lost-history` when a transaction function takes it for one, unless the call has `db`.
- A backup of a stopped database fails if damaged or missing folders may hide acknowledged transactions. A damaged `manifest` is reported with a way on.
- An import no longer drops what follows a bad gzip header, a `;` in JSON or an unclosed `#_`, and saves nothing from a gzip file until its checksums have passed.
- An import no longer skips, repeats or reorders transactions on a guess at what a file is. In Java, a mark from before a restore or from another database is `LOST_HISTORY`.
- An import's mark no longer passes over other transactions that have the same keys.
- `varve transact` shows its key before it sends, saves nothing twice when its file has shrunk or grown, and says `unknown-outcome` when a reply was lost.
- A command that prints a stream never starts it again on another peer. Every command fails if its output cannot be written.
- `init`, `up`, `demo` and `restore` keep the keys of a directory that lacks `cluster.json`, and `up --peers` keeps credentials that were issued under the new name.
- `up` on a copy of a directory no longer mixes two clusters, gives running nodes other ports, or revokes the admin token. `create` from a copy no longer uses an identity twice.
- A revocation from a copy of the directory that predates `create` reaches the cluster, and an old copy no longer brings back a token that 0.2.0 revoked.
- A `restore` that is run again no longer ignores a different `--parent-last-t`.
- A refused `restore` leaves its directory as it was, and one that is run again stops the storage nodes that the first run started.
- The manual's line that fetches the revocation list no longer replaces it with an error.
- The dates that a restore loses end by the cluster's clock, and a database that was importing has them too. Its restore is refused as well if the operator's clock is ahead.
- A lost transaction is `lost-history` in an import, in rules, through `t->tx` and `tx->t`, and however its id is spelled. `transactFor` refuses a `Sender` of another database.
- The id of a lost entity that had an ident is `lost-history` in a restored database, where it could name another entity.
- A database that release 0.3.0 or earlier restored gives no more of its parent's lost entity ids again.
- An embedded database whose folder has lost the empty file `created` keeps its signing key.
- `Embedded.open`, `init` and `up` make no database in a backup's directory.
- A command refuses an argument that is not UTF-8, where it saved or looked for replacement characters.
- A command whose reply breaks off before its body fails, where it printed nothing and exited with 0.
- Imports without `--key` take turns from different copies of the directory too, so two copies of a file are not both saved.
- An `importAll` that is interrupted, or whose connection is closed, fails with `UNKNOWN_OUTCOME`, since more may be saved than it has reported.
- After an `importAll` whose mark covers everything, `db()` includes the import.
- An import stops if its file changes after it was checked.
- An import saves what a pipe has brought while it is quiet, unless it must wait to check the order of transactions with keys of their own.
- An import from a pipe that has been quiet for minutes outlasts a change of writer.
- No command, and no search of the read logs, shows a token to another program on a stopped peer's loopback port.
- An indexer that storage refuses, or that cannot reach it, is `failing`, and `can-lose` does not count it.
- With two keepers, `can-lose` says yes only once the other has read its copies.
- A Java connection that is made just after a `recover` is no longer closed by it.
- `varve member add` that is run again goes on with the node that it had listed, where it added another.
- `varve status` says when a `recover` has to be run again. With `--json`, that is `recoveryUnfinished`.
- A `member remove` that a `recover` has lost can be repeated. It was refused, since the node had been retired.
- `varve credentials` refuses an empty or malformed `--host`.
- A storage node does not run in the foreground from a copy of its directory. `can-lose` counts no standby whose credentials are revoked, and `credentials --replace` takes `--host`.
- `credentials --revoke` from an older copy of the directory also revokes what has replaced that copy's certificate.
- A backup that is under way during a `recover` fails, where it could file the new history under the old identity.
- What failed backups left is deleted before the next one copies, so it no longer keeps their disk full.

## In proofs

- An indexer that cannot write its `signed/` folder is `failing`, and tries again until it can.
- After a `recover`, `varve backup` prints the identity that the database has now.
- After a `recover` that lost signed transactions, exports and checkpoints fail as `corrupt` and name `varve rekey`, also while the log is shorter than what was signed.
- An export that is made during a `rekey` is no longer signed with both keys, which made it fail its check.
- After an outage, indexers do not go on trying checkpoints whose callers have left.
- An indexer begins no export that has waited longer than any caller does, so a backlog of them clears.
- Checkpoints that are asked for together are read from storage together, so a crowd of them no longer times out.
- No export is signed that leaves out a change, a component or a new name which an index hides. Each indexer keeps a ledger of its own for that.
- A backup, or another file that is written whole, leaves no `.tmp` file behind when the disk is full. An indexer with no room for its ledger says so in its health.
- A few clients that kept asking for checkpoints were told `overloaded`. Now 64 calls may wait.
- Both checkers list the instant, author, key, user and reason of a transaction that is a component of the exported entity. If an earlier release exported such a transaction whole, export it again.
- `check_export.py` refuses every edited export that `varve check` does, and says whether it shows a whole history. Give auditors the new script.
- `complete` is false for an export of chosen transactions, in `varve check` and in Java.
- The signer refuses a retraction, an attribute's name or a component flag that only an index has.
- `verify` fails if fewer than a majority of the log group hold a committed transaction or ref, or if two members differ on a ref.
- No indexer signs a log that contradicts what any of them has signed, even after a restart. They keep that in `D/NAME`, or in `--data`.
- An indexer that starts with no signing key, or a damaged one, indexes all the same, and signs as soon as it has a key.
- An export has both of two URIs that differ only in case. Make such exports again.
- A checkpoint or an export over HTTP has a second beyond `timeoutMs`, as other reads have.
- An export since a checkpoint that a restore or a `recover` lost is refused as `lost-history`. It gave a proof that failed its check, as if history had been rewritten.
- `verify` asks to be run again, and does not say `corrupt`, if storage nodes joined or left while it ran.

## In reads

- A decimal of many digits counts against a read's memory at its real size.
- A write's time limit no longer waits behind a busy peer's other timers.
- In Java, `since` and `diff` on a since view show nothing from before it.
- Documents that have been indexed no longer count as unindexed beside a trickle of small writes, which stalled imports.
- Queries for many different long values no longer fill the heap of a peer or a relay.
- An entity with many large single values is `too-large` to pull, and streams from `datoms` and in a query. Each could end the peer.
- A peer in an application that has run out of heap does not apply a transaction twice.
- After a `recover`, a subscription, a held `Database` and a waiting read say to connect again.
- Iterators that are left open, and the reverse refs of an `Entity`, no longer fill the heap.
- A read that names a transaction or a date in `since`, `from`, a query's source, an export or `Connection.log` is never answered from an older basis.
- A restored database refuses a lost transaction as the key of a map, an end of an index range or the default of `get-else`.
- `Database.asOf(Instant)` refuses a date beyond the value. It gave the value's own facts.
- A Java iterator that is asked again after a failure skips no rows.
- `diff` refuses a value of another speculation or database, and their entities are not equal. A diff by a lookup ref includes the value's last holder.
- A read of the past never calls an attribute unknown that its peer has acknowledged.
- Every read in Java ends at its time limit, whatever it waits for. `Database.within` sets that of pulls, histories, diffs and scans. Over HTTP, a `timeoutMs` under 1,000 counts as given.
- A read of the past is no longer refused as `too-large` because a list has grown since.
- A relay whose file in `/dev/shm` is truncated or overwritten starts afresh. It served the damage as truth.
- A URI, keyword or symbol with half a surrogate pair is `invalid`, as such a string is. A look-up by one called the relay for ever.
- After a pause, or a relay's repeated failures, a peer is back with its relay within seconds.
- Reads over large values fetch about 8 MiB at a time, on peers, relays, transactors and indexers. A list of documents, a scan of one fact, or `db/index` on long values could end the process.
- Worklists after a bulk load, and a crowd of readers of one large claim, no longer end a relay.
- Long URIs, keywords and symbols count towards a read's memory, and a slow stream holds about 4 MiB of pulls.
- A peer that has not read the log for hours can read it while a storage node is down.
- A list of any size can be paged with `:limit` and `:offset`, and streamed for its entity and attribute. What `:xform` builds, and a value under many names, count towards a pull's memory.
- Many reads at once of large entities no longer end a peer. What they fetch and decode is [counted](../docs/internals/memory.md#reads), and what does not fit is `overloaded`.
- A backlog of reads in Java is refused as `overloaded` once 16,384 are waiting. It could fill the heap.
- Several embedded databases no longer fill a process's heap. Each one after the first has [a smaller share](../docs/internals/memory.md#the-budget).
- Reads go on while every relay is slow or refuses them: after 3 s a peer tries storage too.
- A large change to the schema is no longer sent with every read of a peer that is behind.
- A peer's first scan catches up from a relay or the writer if the log cannot give it the last commits.
- `too-large` no longer meets a pull of an attribute that a giant entity lacks, a page far into one transaction, or the history, diff or export of a large entity that is not yet indexed.
- Nodes and applications start where `/proc/uptime` is hidden.
- Many histories or diffs of large values at once no longer run a peer out of memory while it waits for a relay.
- A `Connection` goes on after its application has outlasted a full heap.
- A scan of all of VAET goes on from its place after a failed read. It read everything before that again, within one step.
- A scan whose `t` component no transaction can have, such as a date in nanoseconds, is `invalid`. It was empty.
- A peer beside its relay, with thousands of reads on busy cores, no longer stops following for minutes while those reads hang.

## In the HTTP server and guards

- After `credentials --revoke` or `--replace`, a writer that was frozen, or was still preparing the call, no longer saves a write of that certificate. The commands take 3 s at least.
- After "Revoked", a writer that was frozen no longer commits a call of that token, and a peer that reaches nobody shows it no newer fact.
- A cursor no longer overrides an earlier `asOf`, over HTTP or in Java. It is `invalid`.
- A `since` or `from` in epoch nanoseconds is `invalid`. It gave an empty answer.
- The console's Find opens the record that has a value, though a duplicate had it before it was unique. A query's column is no longer shown as a record because a comment or a `not-join` uses its name.
- A stopping peer answers a request that was on its way, where it reset the connection.
- The console finds and opens a record that has a unique `double` or `float`. Its CSV names no record by a value that it had given up, and keeps a row of one nil.
- The console keeps to the record that was searched for, across slow replies, renamed attributes and reused numbers. Its links pin both moments and the title, a slow download finishes, and every column is printed.
- Over HTTP/1.0, as behind a default nginx, a CSV answer that breaks off resets the connection. It looked whole.
- Unfinished heads and pipelined requests, with or without a token, no longer run a node out of memory. A node warns when that limit closes a connection that has shown a token.
- A decimal with a huge exponent, a request that grows when it is logged, or long unknown field names no longer run a peer out of memory.
- A client that reads a stream slowly, and never pauses, is no longer cut off.
- After SIGTERM a peer gives its calls 15 s, not 6, and then answers the rest with an error. `varve down` waits for that.
- A peer that is cut off from storage learns of revocations from transactors and relays, and accepts no token after five minutes.
- No request breaks a search of the read log, hides from it by its spelling, or crowds out the reads of other tokens. A conflict that shows a value is logged.
- `GET /v1/log` of an old range no longer waits for the peer's latest write.
- Large exports are sent as they are encoded. Two at once could take a peer past 768 MiB, or fail as `internal`.
- A peer's `/health` no longer says that it is current while restarted log members have yet to prove their last transactions.
- A storage node that restarts serves nothing to a storage certificate that it knew to be revoked.
- A CSV row that holds only nil is `""`. It was a blank line, which most readers skip.
- Calls that began before their token was revoked no longer go on reading or writing.
- Once `varve token revoke` has printed "Revoked", the token saves nothing and reads no newer fact on peers that are unlisted, paused or cut off either. The writer judges each write's token. The command takes 3 s.
- The read log says how many reads it lost even if the peer was restarted while its disk was full.
- With many busy tokens, trimming the read log no longer takes a token's newest lines.
