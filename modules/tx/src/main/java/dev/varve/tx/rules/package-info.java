/**
 * The rules that turn a transaction request into facts. {@link dev.varve.tx.rules.TxRules} is the
 * entry.
 *
 * <p>The work is split so that as little as possible needs the newest database. {@code Parser} and
 * {@code ValueReader} turn the request into a {@link dev.varve.tx.rules.Plan} with the schema
 * alone. Then, against the database that the transaction follows, {@code Resolver} and {@code
 * Allocator} give every entity its id, {@code Changes} works out the net facts, and {@code
 * SchemaRules} and {@code Checks} judge the result. Every operation sees the database as it was
 * before the transaction, so the order of operations has no meaning.
 */
@NullMarked
package dev.varve.tx.rules;

import org.jspecify.annotations.NullMarked;
