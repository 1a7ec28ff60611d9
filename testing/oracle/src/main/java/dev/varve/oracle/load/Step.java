package dev.varve.oracle.load;

import dev.varve.oracle.load.ClaimsSchema.Part;
import java.util.List;
import java.util.Map;

/**
 * What one transaction does to a claim.
 *
 * @param values the claim's own attributes that are set, its version among them
 * @param created new components
 * @param revised new values for components of earlier steps
 */
record Step(Map<String, Object> values, List<Child> created, List<Child> revised) {
  /** A component, and values other than its key. */
  record Child(Part part, Object key, Map<String, Object> values) {}
}
