/**
 * A {@code History} is every datom of one {@code Key}, which names a family or one value's holders,
 * packed in {@code Layer}s. It answers for any t that it reaches.
 */
@NullMarked
package dev.varve.db.history;

import org.jspecify.annotations.NullMarked;
