/** Runs SQL queries on a viewer's database, with H2. */
@NullMarked
package dev.varve.sql.engine;

import org.jspecify.annotations.NullMarked;
