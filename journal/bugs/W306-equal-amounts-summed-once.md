# W306: a sum without `:with` counted equal amounts once

Found by two models that used the release as an insurer would. One lost $81,788 of a region's reserves.

## Cause

Rows are a set, as in Datomic. `[:find ?region (sum ?r) ...]` keeps one row for two claims with equal reserves, and nothing said so.

## Fix

`Totals` follows the variable of `sum`, `avg`, `median`, `variance` and `stddev` back to each fact, through functions, rules and `or`. The query is `invalid` unless `:find` or `:with` has that fact's entity, and the message gives the `:with`.

A model that wrote a reference from the manual found more ways to lose an amount, which are refused too: a variable attribute, a history's transaction, a many-valued value that a function takes, and branches or members that read different entities.

## What it does not catch

Two attributes of one entity in two branches, as in `(or [?c :claim/paid ?r] [?c :claim/reserve ?r])`, give one row if they are equal, and so do equal slots of one tuple. The same query can mean "whichever it has", so it is answered, and the manual says so.
A total of constants or of arguments is not checked, since they are not stored.

## A wrong guess

The first version asked for the entity of every pattern that shares the value. For `[?c :claim/reserve ?r] [?o :claim/reserve ?r]` its advice, `:with ?c ?o`, multiplied the total. One entity is now enough.

## Test

`TypeRulesTest`, under "totals", and `ReferenceTest`.
