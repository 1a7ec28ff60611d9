/**
 * What changed in an entity and its components, when, and by whom.
 *
 * <p>{@code Changes} makes histories and differences, a page at a time. {@code WholeHistory} finds
 * which components belonged to the entity, and when.
 */
@NullMarked
package dev.varve.db.changes;

import org.jspecify.annotations.NullMarked;
