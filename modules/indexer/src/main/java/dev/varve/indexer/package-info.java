/** Flush, compaction, sealing and collection. */
@NullMarked
package dev.varve.indexer;

import org.jspecify.annotations.NullMarked;
