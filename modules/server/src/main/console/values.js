// How values, entities and authors appear.

/** @import { Attribute, Basis, Change, Stamp, Tree, Value } from "./api.js" */
import { allPages, call } from "./api.js";
import { changesCsv } from "./csv.js";
import { h } from "./dom.js";
import { Numeral } from "./edn.js";
import { formatExactly, formatInstant, formatWithOffset, mapInstants } from "./moments.js";
import { link, zone } from "./place.js";

/**
 * @typedef {object} Name
 * @property {string} text
 * @property {Record<string, string>} values what the text is made of, by attribute
 * @property {number | undefined} key the id of the unique attribute among those
 * @typedef {Map<number, Name>} Names
 */

const BATCH = 5000;
export const FIRST_TRANSACTION = 2 ** 52;

/** Lists the attributes that can name an entity, best first. @param {Basis} basis */
function naming(basis) {
  const single = [...basis.attributes.values()].filter((a) => !a.many && a.type !== "ref");
  return [
    ...new Set([
      ...single.filter((a) => a.type === "string" && /\/(name|title)$/.test(a.ident)),
      ...single.filter((a) => a.unique && a.type === "string"),
      ...single.filter((a) => a.unique),
    ]),
  ];
}

/**
 * Two records may share a title, so a unique value follows it.
 * @param {Attribute[]} attributes what {@link naming} gives
 * @param {(attribute: Attribute) => Value | undefined} read
 * @returns {Name | undefined}
 */
function nameFrom(attributes, read) {
  const held = attributes.filter((attribute) => read(attribute) !== undefined);
  const key = held.find(({ unique }) => unique);
  const values = Object.fromEntries(
    held.filter((a, i) => i === 0 || a === key).map((a) => [a.ident, asText(read(a) ?? null)]),
  );
  const [first, second] = Object.values(values);
  const text = second === undefined ? first : `${first} (${second})`;
  return held.length > 0 ? { text, values, key: key?.id } : undefined;
}

/** @param {number[]} entities */
export function batches(entities) {
  const distinct = [...new Set(entities)];
  return Array.from({ length: Math.ceil(distinct.length / BATCH) }, (_, i) =>
    distinct.slice(i * BATCH, (i + 1) * BATCH),
  );
}

/** Lists the entities that some changes are about or refer to. @param {Change[]} changes @param {Basis} basis */
export function entitiesIn(changes, { attributes }) {
  return changes.flatMap(({ e, a, v }) => (attributes.get(a)?.type === "ref" ? [e, Number(v)] : e));
}

/**
 * Makes the CSV of some changes. Each row names a record as it was called then, or until then.
 * @param {Change[]} changes @param {Basis} basis
 */
export async function namedChangesCsv(changes, basis) {
  const attributes = naming(basis);
  /** @type {Map<number, {a: number, v: Value, t: number, added: boolean}[]>} */
  const given = new Map();
  for (const batch of batches(entitiesIn(changes, basis))) {
    /** @type {[number, number, Value, number, boolean][]} */
    const rows = await allPages("v1/query", {
      query: "[:find ?e ?a ?v ?tx ?added :in $ [?e ...] [?a ...] :where [?e ?a ?v ?tx ?added]]",
      args: [batch, attributes.map(({ id }) => id)],
      history: true,
      asOf: basis.t,
      db: basis.db,
    });
    for (const [e, a, v, tx, added] of rows) {
      const name = { a, v, t: tx - FIRST_TRANSACTION, added };
      given.set(e, [...(given.get(e) ?? []), name]);
    }
  }
  for (const all of given.values()) {
    all.sort((x, y) => y.t - x.t || +y.added - +x.added);
  }
  /** @param {number} e @param {Change} change */
  function nameAt(e, { t }) {
    return nameFrom(attributes, ({ id }) => {
      const last = given.get(e)?.find((name) => name.a === id && name.t <= t);
      return last?.added || last?.t === t ? last.v : undefined;
    })?.text;
  }
  return changesCsv(changes, basis.attributes, nameAt, zone());
}

/**
 * Finds what entities were called at a basis: by a name or title, and by a unique value.
 * @param {number[]} entities
 * @param {Basis} basis
 * @returns {Promise<Names>}
 */
export async function names(entities, basis) {
  const attributes = naming(basis);
  const pattern = ["db/id", ...attributes.map((a) => a.ident)];
  /** @type {(Tree | null)[]} */
  const result = [];
  for (const batch of batches(entities)) {
    const reply = await call("v1/query", {
      query: "[:find [(pull ?e pattern) ...] :in $ [?e ...] pattern]",
      args: [batch, pattern],
      asOf: basis.t,
      db: basis.db,
    });
    result.push(...reply.result);
  }
  /** @type {Names} */
  const found = new Map();
  for (const tree of result) {
    const name = nameFrom(attributes, ({ ident }) => tree?.[ident]);
    if (tree && name) {
      found.set(Number(tree["db/id"]), name);
    }
  }
  return found;
}

/** @param {Value | Numeral} value */
export function asText(value) {
  if (value instanceof Numeral) {
    return value.text;
  }
  return typeof value === "object" ? JSON.stringify(value) : String(value);
}

/** @param {Value} value */
export function idOf(value) {
  return Number(asText(value));
}

/** Tells an attribute from the built-in ones. @param {{ident: string}} attribute */
export function isDeclared({ ident }) {
  return !/^db[./]/.test(ident);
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
      return h(
        "time",
        { title: formatWithOffset(String(value), zone()) },
        formatExactly(String(value), zone()),
      );
    default:
      return text(
        asText(
          Array.isArray(value)
            ? mapInstants(value, attribute.slots, (instant) => formatExactly(instant, zone()))
            : value,
        ),
      );
  }
}

/** @param {{instant: string}} stamp */
export function when({ instant }) {
  return h("time", { title: formatWithOffset(instant, zone()) }, formatInstant(instant, zone()));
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
