# Random queries beside PostgreSQL

The throwaway tools behind [SQL's engine](../../sql-engine.md). `queries.py SEED COUNT` prints typed queries over the tables of the tests' `Books`, and with a third argument, correlated subqueries.
Compile `Cmp.java` with the tests of `modules/sql`, and run it with `-Dpostgres=JDBC_URL -Dlongest=9999999` and a file of queries. It prints the differences, and a count of each outcome.
