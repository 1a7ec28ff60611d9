/**
 * Times every feature through Java, HTTP and the command line, on data that is unlike the standard
 * load. {@code Book} makes the data, {@code Cases} lists the calls with their right answers, and a
 * {@code Way} makes them.
 */
@NullMarked
package dev.varve.bench.wide;

import org.jspecify.annotations.NullMarked;
