# The SQL port

Auditors know SQL, and their tools speak PostgreSQL's protocol. No Java library for the server's side of it was found, and H2's own server could not take a connection from the JDBC driver. So the protocol is written here, on Netty.
This entry has the choices that the protocol left open. [The manual](../docs/guide/sql-clients.md) has the rules.

## Which port

| Option | Outcome |
| --- | --- |
| A field `sql` in `cluster.json` | Rejected. 0.6.0 refuses a field that it does not know, so its nodes and applications could no longer read the file |
| A third port for each peer, kept in `settings.properties` | Rejected. It needs its own choosing, moving and migration, and shifts the ports of every later node |
| The peer's second listed port | Chosen. Every node has one for calls from other nodes, but no node calls a peer. Nothing new is stored, so a folder of 0.6.0 has SQL at its next start |

## Rights between two fetches

The engine may have sorted or grouped a whole answer before its first row leaves. A later fetch would then show rows that a withholding or a move has since hidden.

| Option | Outcome |
| --- | --- |
| Keep the rights for their lease of five minutes, as an HTTP stream does | Rejected. A client decides when to fetch, so each fetch is a new read |
| Fail if the rights may have changed | Rejected. Under a rule with a condition that is so after any transaction, so an adjuster could never fetch twice from a live database |
| Run the query again, and compare a hash of the rows that were sent | Chosen. What the client ends up with is the whole answer under the newest rights, or an error |

The cost is one run for each fetch, for callers with a condition while writes go on. Callers without one run again only after a change of the policy or the schema.

## One path for tokens, moments and the log

Each step of a query is made a `Request`, as an HTTP call is. So the same code parses `asOf`, checks forks, hashes what was shown and holds the reply until its row is synced.
An answer that is longer than one part of 64 KiB is logged before its first part, with `foundMore`.

## A platform thread for each connection

Virtual threads are not preempted, so a few long queries would hold every carrier and stop the peer's HTTP calls. A connection gets its thread only once it has signed in, and there are 200 at most.

## Settings

PostgreSQL takes any name with a dot in it, so `SET varve.asof` would silently leave a report on the newest basis. Here every unknown setting is refused, and so is `SET LOCAL` outside a transaction, of which PostgreSQL only warns.
For the same reason an idle connection is never closed: psql would reconnect, and forget its `varve.as_of`.

## The catalog

psql 15's `\d claim` sends eight queries, and they and JDBC's use arrays, `regclass`, regular expressions and a dozen functions that the engine lacks. Adding those would take more code than the whole port.
So the catalog is two files of SQL. One defines its tables as queries over a list of Varve's columns. The other gives, for each form that a tested tool sends and the engine lacks, its meaning here.
Forms are matched token by token, and a tool's own filters and order still run as written. A form that is not known is refused, so a new version of a tool may need a line.

## The console's page

A browser cannot speak this protocol, so the page has one HTTP call, `/console/sql`. It is not under `/v1`, since programs have the port and a second interface would have to be kept.
The server's module knows only a handler, which a peer with a SQL port gives it. So other peers load no SQL, and take no large query by accident.
The call is a read like any other for tokens, limits and the log, and the query is in the address, which [belongs to its caller](bugs/S106-sign-out-leaves-the-address.md). Values come as psql's texts, so no digit passes through a browser's numbers.

## ODBC and Superset

psqlODBC 13.02 connected and ran queries as it was. Its calls for columns, keys and indexes needed four more forms. With autocommit off it wraps statements in savepoints, even when told not to, so those are now served.
Rolling back to one keeps the basis, unless that undoes the setting which chose it.

Superset 4.1.2 was driven through its HTTP interface, and not a browser: a connection, its tables, SQL Lab, and charts' data by year, quarter, month, week, day and hour.
It needed ten forms, and `to_date` and `to_timestamp` in the one format each that it writes. It gets no process number, so its Stop button cannot end a query. Its other grains of time were not tried. Only ODBC is in the build, through `isql`.

## What was tried

**Beside PostgreSQL 15.** 400 random connections sent up to 14 batches each of `BEGIN`, `COMMIT`, `ROLLBACK`, `SET`, `RESET`, `SHOW`, `DEALLOCATE` and queries, simple and extended, with row limits, to both.
That found that a portal's command could run twice, which is now refused. Of 5,291 batches, 63 still differed: in which error came first, mostly in a failed transaction, in running a `SHOW` portal twice,
and in that `DEALLOCATE ALL` here drops the unnamed statement too. None showed another value of a setting.

**200 connections at once, on a peer with the usual heap.** They sent statements of 45,000 values or of 1 MB, or asked for rows of 8 to 12 MB and did not read them. Most got 53200, and the peer answered after each round.
The first design counted only the bytes of messages. But a one-byte word takes about 200 once it is parsed, and a row's encoded copy is not in the engine's account, so both are now charged too.

**A look-up's time** is in [SQL's speed](sql-speed.md).

**A peer without the port** loads no class of this module or of H2.

## What is charged

A prepared statement's character counts as two bytes. A message's byte counts as 206, for what parsing makes of it, and past the first 100,000 as 6. Only rows of over 64 KiB count.
Each connection has 32 KiB of statements, as much of portals, and 128 KiB of messages and rows outside the shared bounds. Connections that have not signed in have their own 8 MiB for waiting messages.
