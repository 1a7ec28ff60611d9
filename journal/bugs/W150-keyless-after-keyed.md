# W150: a transaction without a key was saved twice once keyed ones before it were cut

**Cause.** Its key is its place in the input. The check looked 4,096 places past the end for one that had moved, and `--any-order` did not look at all.

**Fix.** One without a key may not follow one with a key. Its place then depends only on others without keys, and any change among those is a `conflict`. The look past the end is deleted.

Numbering those without keys among themselves would have kept such inputs working, but would give other keys to an import that the last release began, and so save it twice.

Test: `ImportOrderTest`.

## W153

The refusal first advised importing that transaction separately. One that the last release had saved from its old place was then saved again.
The refusal now names the key of that place.
