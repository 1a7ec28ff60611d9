# C351: Spark 3.5 could not read an imported database's transactions

Found by a model that loaded extracts into other tools.

**How it showed.** Reading `db_tx` failed with `READ_ANCIENT_DATETIME`.

**Cause.** An import's undated schema has the instant 0001-01-01. Spark 2 wrote another calendar into Parquet, so Spark 3 refuses any instant before 1900, or date before 1582, unless the footer says that Spark 3 or later wrote the file.

**Fix.** Every footer has `org.apache.spark.version`. That covers a user's old dates too, and needs no setting in Spark.

**Tests.** `ColumnTypesTest` has the footer. Spark 3.5.5 refused an older extract, and read the years 1 and 1500 rightly from a new one. It is not in the build.
