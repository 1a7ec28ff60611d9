# What a storage node keeps outside its journal

Three bugs came from facts that only a ref held. A forger with one member's disk could put back an earlier access list ([S43](bugs/S43-committed-forged-access-list.md)).
A salvage with no journal lost the database's identity ([C283](bugs/C283-salvage-forgets-drawn-identity.md)), its revocations, and whether it was importing ([W254](bugs/W254-salvage-ends-an-import.md)).

| Option | Judgement |
| --- | --- |
| Members refuse a value that drops a revocation | The forged value has the highest ballot, so every proposer must offer it again, and the ref would be stuck. Its own member would still serve it |
| Each seal has a rising number | A node that has just started knows no number |
| The indexer writes the identity into each stretch | It changes a format that 0.5.0 reads during an upgrade, and does nothing for revocations |
| A small file on each storage node | Chosen, and the only one that was built |

The file is `memo` (`NodeMemo`). Its revocations only grow, and it takes no part in consensus.

When a node sees a new version of the list, it asks the log members what they know to be revoked (`Recall`). A storage node needs a quorum, which includes an honest one, and serves only other storage nodes until then.
So other nodes need one answer, and a peer that reaches a single member still starts. A backup asks a quorum. A member of 0.5.0 counts as knowing nothing.

**Limits.** Whoever can rewrite the only member's disk, or most of them, can remove the memos too, and nothing is left to tell. The same goes for a quorum whose honest members all missed the revocation, until one that has it can be reached ([S93](bugs/S93-only-witness-of-a-revocation-is-away.md)).
The ref itself is mended only by a merge from a directory that has the revocation. Until then `verify` there reports it.

**Cost.** One call from each node to each member, at its start and for each change of the list. Each storage node peeks at the catalog, the [replaced certificates](bugs/S97-a-memo-lacks-providers-and-replacements.md) and the log's end every 2 s, and writes only on a change. No read or commit waits for any of it, but for those that already waited for a new list.
