# C421: tidying a spec after a rename dropped its requirement

## Found by

A model that tested the fixes of the clients.

## How it showed

A spec was given an attribute's new name, and then the old one was retracted. Both went. Doing both in one transaction, twice, was a `contradiction`. No release had this.

## Cause

[W323](W323-spec-keeps-a-renamed-attribute.md)'s fix took any name for all that the spec held.

## Fix

A former name that the spec holds means only itself. Any other name of the attribute means all that are held, but for those that the same transaction asserts.

## Cost

None. Retracting the old name once more, when only the new one is left, does drop the attribute.

## Tests

`ExtensionTest`, and `testing/checks/spec_loses_both_names.py`.
