// How values, entities and authors appear.

/** @import { Attribute, Basis, Stamp, Tree, Value } from "./api.js" */
import { call } from "./api.js";
import { h } from "./dom.js";
import { formatExactly, formatInstant } from "./moments.js";
import { link, zone } from "./place.js";

/** @typedef {Map<number, {attribute: string, text: string}>} Names */

/**
 * Finds what entities were called at a basis: by a name or title, or else by a unique value.
 * @param {number[]} entities
 * @param {Basis} basis
 * @returns {Promise<Names>}
 */
export async function names(entities, basis) {
  const single = [...basis.attributes.values()].filter((a) => !a.many && a.type !== "ref");
  const naming = [
    ...single.filter((a) => a.type === "string" && /\/(name|title)$/.test(a.ident)),
    ...single.filter((a) => a.unique && a.type === "string"),
    ...single.filter((a) => a.unique),
  ];
  const pattern = [...new Set(["db/id", ...naming.map((a) => a.ident)])];
  /** @type {{result: (Tree | null)[]}} */
  const { result } = await call("v1/query", {
    query: "[:find [(pull ?e pattern) ...] :in $ [?e ...] pattern]",
    args: [[...new Set(entities)], pattern],
    asOf: basis.t,
    db: basis.db,
  });
  /** @type {Names} */
  const found = new Map();
  for (const tree of result) {
    const attribute = pattern.slice(1).find((ident) => tree?.[ident] !== undefined);
    if (tree && attribute) {
      found.set(Number(tree["db/id"]), { attribute, text: asText(tree[attribute]) });
    }
  }
  return found;
}

/** @param {Value} value */
export function asText(value) {
  return typeof value === "object" ? JSON.stringify(value) : String(value);
}

/** Stored text keeps its spaces, and its writing direction affects nothing else. @param {string} stored */
export function text(stored) {
  return h("bdi", { class: stored === "" ? "blank" : undefined }, stored);
}

/** @param {number} e @param {Names} known @param {number} [at] */
export function entityLink(e, known, at) {
  const name = known.get(e);
  return h(
    "a",
    { href: link("timeline", { e, at }), title: `Entity ${e}` },
    text(name?.text ?? `#${e}`),
  );
}

/** @param {Value} value @param {Attribute} attribute @param {Names} known @param {number} t */
export function valueNode(value, attribute, known, t) {
  switch (attribute.type) {
    case "ref":
      return entityLink(Number(value), known, t);
    case "instant":
      return h("time", { title: String(value) }, formatExactly(String(value), zone()));
    default:
      return text(asText(value));
  }
}

/** @param {{instant: string}} stamp */
export function when({ instant }) {
  return h("time", { title: instant }, formatInstant(instant, zone()));
}

/** The author is authenticated. The user is that author's word. @param {Stamp} stamp */
export function who({ user, author }) {
  const via = h(
    "span",
    { class: "author", title: "Author: authenticated by the cluster" },
    user !== null && "via ",
    text(author),
  );
  return user === null
    ? [via]
    : [h("b", { title: "User: as the author stated it" }, text(user)), " ", via];
}
