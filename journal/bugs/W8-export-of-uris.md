# W8. An export that was signed as whole left out one of two like URIs

**Found by** a model that tested tokens, certificates and proofs.

**How it showed.** A claim had `…/scan%2f1` and `…/scan%2F1`, from one transaction or brought by a component. Its history had both, and its export one, with `"complete": true`.

**Cause.** `Exporter` kept rows in sets of `Datom`, and `URI.equals` ignores the case of a host and of an escape.

**Fix.** The one for W7: `Datom.equals` compares a URI by its text. The exporter needed no change.

**Cost.** None. An export that an earlier release made of such an entity still lacks the row: make it again.

**Tests.** `ExportedValuesTest`. The check is `export_of_uris`.
