// Lines up two states of one entity. Attributes are matched by id, since one may be renamed.

/** @import { Attribute, Tree, Value } from "./api.js" */

/**
 * @typedef {{tree: Tree | null, attributes: Map<string, Attribute>}} State
 * @typedef {{depth: number, e: number, attribute: Attribute, part: boolean, changed: boolean,
 *   moved?: boolean, before?: Value, after?: Value}} Row a ref is its id; a part is followed by
 *   its own rows; a part that has moved within the record has them at its new place only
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
 * Finds an entity and its parts at any depth, by id.
 * @param {Value | undefined} value @param {Map<Value | undefined, Tree>} found
 */
function members(value, found = new Map()) {
  if (isTree(value) && Object.keys(value).length > 1) {
    found.set(value["db/id"], value);
    for (const inner of Object.values(value).flat()) {
      members(inner, found);
    }
  }
  return found;
}

/**
 * Returns an entity's own values, and then its parts.
 * @param {State} before
 * @param {State} after
 * @returns {Row[]}
 */
export function align(
  before,
  after,
  depth = 0,
  everywhere = { before: members(before.tree), after: members(after.tree) },
) {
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
          if (!part) {
            return [row];
          }
          if (y === undefined && everywhere.after.has(plain(x))) {
            return [{ ...row, moved: true }];
          }
          const earlier = x ?? everywhere.before.get(plain(y));
          const inner = (/** @type {State} */ state, /** @type {Value | undefined} */ value) => ({
            tree: isTree(value) ? value : null,
            attributes: state.attributes,
          });
          return [
            { ...row, moved: earlier !== x },
            ...align(inner(before, earlier), inner(after, y), depth + 1, everywhere),
          ];
        },
      );
    });
}

/**
 * Returns the rows of one entity as gone, and those of the entity that took its place as new.
 * @param {State} before @param {State} after
 */
export function replacement(before, after) {
  const everywhere = { before: members(before.tree), after: members(after.tree) };
  return [
    align(before, { ...after, tree: null }, 0, everywhere),
    align({ ...before, tree: null }, after, 0, everywhere),
  ];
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
