# This release on 5 billion facts

## The question

The new read path has only been run on 400 million facts, and [on 77 cores](seventy-cores.md) its peers did not keep up. So 220 cores are not yet due.
But the store's size is a question of its own, and one machine cannot answer it: three copies take about 400 GB.

- Does an ordered import of 5 billion facts finish, with zones, and how near to 40 minutes?
- Does the writer hold 3,000 tx/s on that store, straight after the import and after a restart?
- What do reads cost when the relays can hold only a tenth of the closed claims?

The smallest cluster that holds the store has about 90 cores. Three machines of peers are added after the import. More follow only if those hold their share of the full load.
