/**
 * Pull: entities read as trees of maps.
 *
 * <p>A {@code PullPattern} is parsed once, a {@code PullPlan} resolves its names against one
 * database value, and {@code Pull} follows the plan.
 */
@NullMarked
package dev.varve.db.pull;

import org.jspecify.annotations.NullMarked;
