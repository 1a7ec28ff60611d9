/** Facts as tables, for SQL and for extracts. */
@NullMarked
package dev.varve.db.tables;

import org.jspecify.annotations.NullMarked;
