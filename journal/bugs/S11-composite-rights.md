# S11: a writer constrained existing attributes through a composite

## Found by

A model that tested the guards.

## How it showed

A write token added a unique composite of two existing attributes. Everyone's second like claim was then refused, and the sources could never become many-valued.

## Cause

The rights check passed every new entity.

## Fix

`db/tupleAttrs` that names an existing attribute needs the admin role.

## Cost

A program that adds such a composite needs an admin token.

## Tests

A case of `SchemaRightsTest.onlyAnAdminChangesAnAttributeOrACheck`. The check `composite_rights`.
