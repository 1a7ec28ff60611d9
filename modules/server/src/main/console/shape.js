// Turns a query's result into a table. Only the query's text says which form the result has.

/** @import { Value } from "./api.js" */

/**
 * @typedef {{text: string, items: Form[]}} Form an atom or a collection of EDN
 * @typedef {{columns: string[], single: boolean, bare: boolean}} Shape
 *   `single`: one row, not a list of them; `bare`: a row is a value, not a list of them
 */

const TOKENS = /"(?:\\.|[^"\\])*"|;.*|#_|#\{|[[\](){}]|[^\s,[\](){}]+/g;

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

/** @param {string} query one that the peer has accepted @returns {Shape} */
export function findShape(query) {
  const [{ text, items }] = forms(query);
  const rest = items.slice(items.findIndex((item) => item.text === ":find") + 1);
  const end = rest.findIndex((item) => item.text.startsWith(":"));
  const find = text.startsWith("{") ? rest[0].items : rest.slice(0, end < 0 ? undefined : end);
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
