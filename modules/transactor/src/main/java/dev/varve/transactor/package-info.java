/**
 * The single writer and its standby.
 *
 * <p>{@link dev.varve.transactor.Transactor} alternates between following the feed and writing.
 * Each spell of writing is a {@code WriterTerm}, which is a pipeline:
 *
 * <pre>
 * Admission       on the network thread   bounds bytes in flight, and paces if indexing lags
 * Term.prepare    a task for each         plans, checks the key, and reads ahead
 * Applier         one thread              applies, and appends to a private database
 * Committer       one thread              appends groups to the log, publishes, acknowledges
 * </pre>
 *
 * <p>A {@code WarmUp} loads what the next requests will probably read, and a {@code StandbyWarmer}
 * keeps a standby ready for them.
 *
 * <p>An import's calls take the same stages through a {@code ImportSession}, which keeps them in
 * order.
 *
 * <p>The private database runs ahead of the log. So nothing that was read from it is told to anyone
 * before the log has caught up, and it is thrown away when the term ends.
 */
@NullMarked
package dev.varve.transactor;

import org.jspecify.annotations.NullMarked;
