/**
 * Datalog, in Datomic's syntax.
 *
 * <p>{@code QueryParser} and {@code ClauseParser} turn a query into bodies of clauses, in which
 * {@code or} and {@code not} are nameless rules. Rows of variables flow through a body in batches.
 * Each {@code Stage} lets the {@code Planner} choose its clause when the first batch arrives, so a
 * plan rests on real values and never on the order in which clauses were written. {@code Hints} let
 * a scan use the clauses that come later, and a {@code Page} stops a limited answer early. Rules
 * are tabled by a {@code Fixpoint}. {@code Results} then groups the rows and puts them in one
 * canonical order.
 *
 * <p>A report needs no more memory than a small query's limit. A {@code BulkJoin} takes over a join
 * of many rows, every sort goes through a {@code Sorter} that can use the disk, and a {@code Split}
 * runs ranges of the first scan on several threads.
 *
 * <p>An answer never depends on the plan. That is why the {@code TypeChecker} converts every input
 * before the run, why a call waits for the spelling of a decimal, why sums are exact, and why a
 * function's failure counts only for a row that the other clauses accept.
 */
@NullMarked
package dev.varve.query;

import org.jspecify.annotations.NullMarked;
