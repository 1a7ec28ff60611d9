# A relay's cache as a file that peers read

[The entry](../../shared-file-kept.md) says what it gained, and why it went.

| Patch | Applies to | Does |
| --- | --- | --- |
| `relay.patch` | `51008e67` | Brings back the file, its table, dates and news |
| `peer.patch` | `a1c2eba1` | Brings back the peer's reader of it |
| `pinned-beside.patch` | `48d812ae` | Lets the benchmark's peers read the file, and keeps them on cores of their own |
