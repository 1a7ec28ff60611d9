# The hashes of changed keys

[The entry](../../short-path.md) says what they gained, and why they went.

`hashes.patch` applies to `982ec8f5`. It brings back the news that lists each changed key and each instant, the cache that stays current by it, and the way of a pull around both.
