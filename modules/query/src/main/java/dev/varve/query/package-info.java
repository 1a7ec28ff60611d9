/** Datalog. */
@NullMarked
package dev.varve.query;

import org.jspecify.annotations.NullMarked;
