/** Fills a relay's store from its file, another relay or the runs, and saves it. */
@NullMarked
package dev.varve.relay.load;

import org.jspecify.annotations.NullMarked;
