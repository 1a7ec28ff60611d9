# S9. The signer signed a retraction that was in no transaction

**Found by** a model that tested tokens, certificates and proofs.

**How it showed.** With a forged run that retracted a claim's reserve at t = 46, the export was signed, and showed that retraction with the author of transaction 46.

**Cause.** A component that moves brings or takes rows that its transaction does not hold. `Exporter` took every row that was missing from the log for one of those, if the fact
had ever been asserted. Attributes' names and component flags came from the index alone.

**Fix.** A history is worked out from stored facts, so the signer now finds each stored fact that it rests on in the log. A row that the index itself stores must be in its own
transaction, and only a derived one is traced to an earlier assertion. The facts that name each attribute, and that make it a component's, are proved too. What an index hides is S19.

**Cost.** An export also reads the transactions that made its attributes. Not measured.

**Tests.** `ExportTest.aRetractionThatOnlyAnIndexHasIsNotSigned`, for the claim's own fact and for a component's, and `aNameThatOnlyAnIndexHasIsNotSigned`. All three failed before.
They are stricter than the patch `forged_retraction`, which also let the signer leave the row out.
