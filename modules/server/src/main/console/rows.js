// Lines up two states of one entity. Attributes are matched by id, since one may be renamed.

/** @import { Attribute, Tree, Value } from "./api.js" */

/**
 * @typedef {{tree: Tree | null, attributes: Map<string, Attribute>}} State
 * @typedef {{depth: number, e: number, attribute: Attribute, part: boolean, changed: boolean,
 *   before?: Value, after?: Value}} Row a ref is its id; a part is followed by its own rows
 */

/** @param {State} state @returns {Map<number, {attribute: Attribute, values: Value[]}>} */
function facts({ tree, attributes }) {
  const found = new Map();
  for (const [ident, value] of Object.entries(tree ?? {})) {
    const attribute = attributes.get(ident);
    if (attribute) {
      found.set(attribute.id, { attribute, values: attribute.many ? value : [value] });
    }
  }
  return found;
}

/** @param {Value | undefined} value @returns {value is Tree} */
function isTree(value) {
  return typeof value === "object" && value !== null && !Array.isArray(value);
}

/** @param {Value | undefined} value */
function plain(value) {
  return isTree(value) ? value["db/id"] : value;
}

/** @param {Value | undefined} value */
function key(value) {
  return JSON.stringify(plain(value));
}

/** @param {Attribute} attribute @param {Value[]} before @param {Value[]} after */
function pairs(attribute, before, after) {
  if (!attribute.many && !attribute.component && before.length <= 1) {
    return [[before[0], after[0]]];
  }
  /** @type {Map<string, (Value | undefined)[]>} */
  const paired = new Map(before.map((value) => [key(value), [value, undefined]]));
  for (const value of after) {
    paired.set(key(value), [paired.get(key(value))?.[0], value]);
  }
  return [...paired.values()];
}

/**
 * Returns an entity's own values, and then its parts.
 * @param {State} before
 * @param {State} after
 * @returns {Row[]}
 */
export function align(before, after, depth = 0) {
  const e = Number((after.tree ?? before.tree)?.["db/id"]);
  const [old, current] = [facts(before), facts(after)];
  return [...new Map([...old, ...current]).values()]
    .map(({ attribute }) => attribute)
    .sort((a, b) => +a.component - +b.component || a.id - b.id)
    .flatMap((attribute) => {
      const [was, is] = [old.get(attribute.id), current.get(attribute.id)];
      const part = attribute.component || was?.attribute.component === true;
      return pairs({ ...attribute, component: part }, was?.values ?? [], is?.values ?? []).flatMap(
        ([x, y]) => {
          const changed = key(x) !== key(y);
          const row = { depth, e, attribute, part, changed, before: plain(x), after: plain(y) };
          const inner = (/** @type {State} */ state, /** @type {Value | undefined} */ value) => ({
            tree: isTree(value) ? value : null,
            attributes: state.attributes,
          });
          return part ? [row, ...align(inner(before, x), inner(after, y), depth + 1)] : [row];
        },
      );
    });
}

/** Keeps the changed rows, and the parts that hold them. @param {Row[]} rows */
export function differences(rows) {
  let wantedDepth = 0;
  return rows
    .toReversed()
    .filter((row) => {
      const keep = row.changed || row.depth < wantedDepth;
      wantedDepth = keep ? row.depth : wantedDepth;
      return keep;
    })
    .reverse();
}
