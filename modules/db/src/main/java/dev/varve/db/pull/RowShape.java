package dev.varve.db.pull;

import dev.varve.model.Keyword;
import java.util.List;

/**
 * What a pattern selects of an entity, whether or not the entity has it.
 *
 * @param names the attribute under each key
 */
public record RowShape(List<Keyword> keys, List<Keyword> names, boolean wildcard) {}
