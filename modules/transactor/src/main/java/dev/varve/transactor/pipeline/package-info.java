/**
 * One spell of writing, which is a {@code WriterTerm}.
 *
 * <pre>
 * Admission       on the network thread   bounds bytes and time in flight, and paces if indexing lags
 * Preparation     a task for each         plans, checks the key, and reads ahead
 * Applier         one thread              applies, and appends to a private database
 * Committer       one thread              appends groups to the log, publishes, acknowledges
 * </pre>
 *
 * <p>Requests wait before they are prepared, where they hold only their bytes. Those that wait for
 * storage or for a busy family count in a {@code Backlog} of their own, so that they get nobody
 * else refused.
 *
 * <p>An import's calls take the same stages through an {@code ImportSession}, which keeps them in
 * order.
 *
 * <p>The private database runs ahead of the log. So nothing that was read from it is told to anyone
 * before the log has caught up, and it is thrown away when the term ends.
 */
@NullMarked
package dev.varve.transactor.pipeline;

import org.jspecify.annotations.NullMarked;
