/**
 * How refused keys are stored. The writer keeps them, and backups copy them.
 *
 * <p>They are a small log-structured merge tree beside the database. The newest are in a journal of
 * a few refs, and the rest in {@link dev.varve.index.refusal.KeyTable tables} of segments, which
 * another ref lists. They are no part of the history, so they take no transaction number and are in
 * no proof or export.
 *
 * <p>A key's level only rises. So it is harmless to find one twice, and any set of tables can be
 * merged in any order.
 */
@NullMarked
package dev.varve.index.refusal;

import org.jspecify.annotations.NullMarked;
