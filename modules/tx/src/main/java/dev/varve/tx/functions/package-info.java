/** Finds the operator's functions and predicates, and runs them within their limits. */
@NullMarked
package dev.varve.tx.functions;

import org.jspecify.annotations.NullMarked;
