# No call for single values

`no-value-calls.patch` applies to the commit "Delete the call for sieves". It deletes `relay.values` too: a peer fetches the families of a short list,
and reads a long one from the runs. Pulls of lists took two to three times as long: see [Queries in the relay](../../queries-in-relays.md).
