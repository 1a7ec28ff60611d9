/** The parts of a parsed query, and what one run gives them. */
@NullMarked
package dev.varve.query.ast;

import org.jspecify.annotations.NullMarked;
