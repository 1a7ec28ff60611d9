# C297: the rows of `/v1/reads` were plain JSON in every format

**Found by** a model that held the OpenAPI file against the manual and the server.

**How it showed.** In EDN a row's fields were strings and not keywords, and in EDN and typed JSON its `at` had no tag. The OpenAPI file listed neither format for this call or `/v1/token`.

**Cause.** Rows were passed on as they are stored.

**Fix.** They get keywords and an instant. A row's `request` stays as it was logged, since its types are not stored.

**Test.** `ReadLogTest.aRowComesInTheFormatThatWasAskedFor`, and `OpenApiTest`, which now makes every call in each format. Both failed before the fix.
