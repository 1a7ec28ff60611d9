# C173: a peer uses no relay of another release

Found by a model that had not written the code. It is intended, and is an upgrade step in the changelog.

The relay's calls changed, and the old ones were not kept. So peers of `8a3900f3` pass over new relays, and new peers pass over old ones. They read storage themselves.

At 170 reads a second, both mixtures gave right answers and failed no read. The slowest took 1.9 s. A whole fleet on storage was not tried,
and neither was the changelog's order, which keeps relays of both releases.
