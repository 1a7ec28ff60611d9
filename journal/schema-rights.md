# Schema rights

## The problem

A token with the write role, or any application's certificate, could retract `db/unique` or rename an attribute. The admin role
allowed nothing that the write role did not. Applications resend their schema at each start, often with additions, so that had to keep working.

None of the options that lost was built.

## Where to judge

| Option | Why not |
| --- | --- |
| In the HTTP server, by reading the request | A resent definition looks like a change, a transaction function can make one that is not in the request, and Java peers pass no server |
| On the peer, by trying the transaction first | Its basis may be old, it doubles the work, and whoever holds the certificate can skip it |
| **In the rules, on the facts that would change** | Chosen. Only transactions that touch the schema reach that code |

## How the transactor knows an admin

An HTTP peer has a peer's certificate, and so has every application. The first idea was a flag in the call, set by the server for an admin's token.
But any application could set it, so certificates would have been as free as before.

So the peer sends the token itself, and the transactor looks for its hash in the [access list](revocation.md). The server first sends a transaction in the ordinary
way, and again with the token only if that is `forbidden`. Ordinary writes therefore carry no secret and cost no hash, and the transactor needs no copy of the list:
it reads the ref for each such call. `forbidden` counts as a verdict, like `conflict`, so a delayed copy of the first attempt cannot commit later.

## What counts as a change

Every built-in fact of an existing attribute but `db/doc`, and those of an entity that is already a spec. `db/index` changes no answer, but turning it off can
make a working query too slow. Idents that only name values are data, and stay free.
