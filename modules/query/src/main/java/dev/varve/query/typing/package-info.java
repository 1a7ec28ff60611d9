/**
 * Types a query before it runs, and converts its inputs once. {@code TypeChecker} works from the
 * text and the schema, and its result is kept. {@code Arguments} and {@code Reader} do what each
 * run needs.
 */
@NullMarked
package dev.varve.query.typing;

import org.jspecify.annotations.NullMarked;
