/**
 * Pull: entities read as trees of maps.
 *
 * <p>A {@code PullPattern} is parsed once, a {@code PullPlan} resolves its names against one
 * schema, and the {@code Walker} follows the plan through layers. It gets those from a {@code
 * Source}, and whatever else it needs from the {@code Engine}.
 */
@NullMarked
package dev.varve.db.pull;

import org.jspecify.annotations.NullMarked;
