package dev.varve.oracle.load;

import java.util.List;

/**
 * A transaction as the HTTP interface takes it, except that decimals, instants and UUIDs keep their
 * JDK classes. {@link dev.varve.oracle.JsonShape} writes those out.
 */
public record Tx(List<Object> data, String key, String user) {}
