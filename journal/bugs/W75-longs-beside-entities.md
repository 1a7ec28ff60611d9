# W75: `longsAsStrings` gave a number for a long that met an entity

## Found by

A model that tested the fixes of queries.

## How it showed

A long attribute's values came as numbers if the query compared them with an entity, or joined them through `[?f ?a ?l]`. 27db993 gave strings. Those
that a double would round were still strings.

## Cause

Since the fix of W28, a column counted as holding ids if any way through `TypeGraph` led from it to an entity. The ways had no direction.

## Fix

Each edge now knows whether a value comes by it. A column whose values all come from attributes that are not refs, or from functions, holds no ids,
unless some clause takes it for an entity.

An argument that meets only entities, or any attribute's values, still counts as an id. So does a value that two rules or calls can each bind, if one
of them gives any attribute's values.

## Cost

One more walk for a column that meets entities, and only with `longsAsStrings`. Not measured.

## Tests

`QueryCallTest.anIdStaysANumberHoweverItIsRead`, of which nine new cases failed.
