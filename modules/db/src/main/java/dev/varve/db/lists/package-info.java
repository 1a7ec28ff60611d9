/**
 * What is kept in memory for reads across many families that fetch none of them whole: who holds a
 * common value, and single values that were looked up.
 */
@NullMarked
package dev.varve.db.lists;

import org.jspecify.annotations.NullMarked;
