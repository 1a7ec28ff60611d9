// Turns a query's result into a table. Only the query's text says its form, and what its columns are.

/** @import { Value } from "./api.js" */

/**
 * @typedef {{text: string, items: Form[]}} Form an atom or a collection of EDN
 * @typedef {{columns: string[], single: boolean, bare: boolean}} Shape
 *   `single`: one row, not a list of them; `bare`: a row is a value, not a list of them
 */

const TOKENS = /"(?:\\.|[^"\\])*"|;.*|#_|#\{|[[\](){}]|\\.\w*|[^\s,;"[\](){}]+/g;

/** @param {string} edn @returns {Form[]} */
function forms(edn, tokens = edn.matchAll(TOKENS), end = { index: 0 }) {
  /** @type {Form[]} */
  const items = [];
  let discards = 0;
  const add = (/** @type {Form} */ form) => (discards > 0 ? discards-- : items.push(form));
  for (let next = tokens.next(); !next.done; next = tokens.next()) {
    const { 0: token, index } = next.value;
    if ("])}".includes(token)) {
      end.index = index + 1;
      break;
    }
    if (token === "#_") {
      discards++;
    } else if (["[", "(", "{", "#{"].includes(token)) {
      const inner = forms(edn, tokens, end);
      add({ text: edn.slice(index, end.index), items: inner });
    } else if (!/^[;#]/.test(token)) {
      // A tag, such as #inst, belongs to the form after it.
      add({ text: token, items: [] });
    }
  }
  return items;
}

/** Returns what follows a keyword such as `:find`. @param {string} query @param {string} keyword */
function part(query, keyword) {
  const [{ text, items }] = forms(query);
  const start = items.findIndex((item) => item.text === keyword);
  if (start < 0) {
    return [];
  }
  const rest = items.slice(start + 1);
  const end = rest.findIndex((item) => item.text.startsWith(":"));
  return text.startsWith("{") ? rest[0].items : rest.slice(0, end < 0 ? undefined : end);
}

/**
 * Tells what a variable is in every row, by the clauses that bind it.
 * @template T
 * @param {Form[]} clauses
 * @param {string} variable
 * @param {(items: Form[]) => T | undefined} ofPlain what a clause with no branches says of it
 */
function kindIn(clauses, variable, ofPlain) {
  /** @param {Form[]} clauses */
  const ofAll = (clauses) => clauses.map(ofClause).find((found) => found !== undefined);
  /** @param {Form[]} branches */
  const ofAny = (branches) => {
    const kinds = new Set(branches.map(ofClause));
    return kinds.size === 1 ? [...kinds][0] : undefined;
  };
  /** @param {Form} form @returns {boolean} */
  const names = ({ text, items }) => text === variable || items.some(names);
  /** @param {Form} clause @returns {T | undefined} */
  function ofClause({ items }) {
    const [head, ...rest] = items[0]?.text === "$" ? items.slice(1) : items;
    switch (head?.text) {
      case "and":
        return ofAll(rest);
      case "or":
        return ofAny(rest);
      case "or-join":
        return names(rest[0]) ? ofAny(rest.slice(1)) : undefined;
    }
    return ofPlain(items);
  }
  return ofAll(clauses);
}

/**
 * Tells what a variable is in every row, by the data patterns that bind it.
 * @template T
 * @param {string} query one that the peer has accepted
 * @param {string} variable
 * @param {(attribute: string, place: "e" | "v") => T | undefined} kind what one pattern says of it
 */
export function kindOf(query, variable, kind) {
  return kindIn(part(query, ":where"), variable, (items) => {
    // A rule's name is no entity, and in another source a keyword is no attribute.
    const [head, a, v] = items[0]?.text === "$" ? items.slice(1) : items;
    if (!a?.text.startsWith(":") || !/^([?:[\d"]|_$)/.test(head.text)) {
      return undefined;
    }
    const place = head.text === variable ? "e" : v?.text === variable && "v";
    return place ? kind(a.text.slice(1), place) : undefined;
  });
}

/** @param {string} query one that the peer has accepted @returns {Shape} */
export function findShape(query) {
  const find = part(query, ":find");
  const bracketed = find[0].text.startsWith("[");
  const names = (bracketed ? find[0].items : find).map((item) => item.text.replace(/\s+/g, " "));
  const bare = names.at(-1) === (bracketed ? "..." : ".");
  return { columns: bare ? names.slice(0, -1) : names, single: bracketed !== bare, bare };
}

/** @param {Shape} shape @param {Value} result @returns {{columns: string[], rows: Value[][]}} */
export function tabulate({ columns, single, bare }, result) {
  const items = single ? [result].filter((item) => item !== null) : /** @type {Value[]} */ (result);
  if (bare) {
    return { columns, rows: items.map((item) => [item]) };
  }
  // With :keys, each row is a map.
  const keys = items.length > 0 && !Array.isArray(items[0]) && Object.keys(items[0] ?? {});
  return { columns: keys || columns, rows: items.map((item) => Object.values(item ?? {})) };
}
