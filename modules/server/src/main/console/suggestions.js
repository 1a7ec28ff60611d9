// Looks for a text that is no record's unique value in the attributes that have an index.

/** @import { Basis } from "./api.js" */
import { call, Refusal } from "./api.js";
import { CONDITIONS, searchFor } from "./conditions.js";
import { h, table } from "./dom.js";
import { someMatches } from "./matches.js";
import { link } from "./place.js";
import { entityLink, isDeclared, names, text } from "./values.js";

const RECORDS_SHOWN = 5;

/** An index knows capitals from small letters, so it is asked for each usual way to write a text. @param {string} typed */
function spellings(typed) {
  const small = typed.toLowerCase();
  const capitals = (/** @type {RegExp} */ where) =>
    small.replace(where, (letter) => letter.toUpperCase());
  return [
    ...new Set([typed, small, typed.toUpperCase(), capitals(/^./u), capitals(/(?<!\p{L})\p{L}/gu)]),
  ];
}

/** Returns a table of where a text was found, or nothing. @param {string} typed @param {Basis} basis */
export async function suggestions(typed, basis) {
  const { t, db, attributes } = basis;
  const query = "[:find [?a ...] :where [?a :db/index true]]";
  const { result: indexed } = await call("v1/query", { query, asOf: t, db });
  const found = [];
  for (const attribute of attributes.values()) {
    const { id, type, unique } = attribute;
    const condition = type === "string" ? "starts" : type === "keyword" && "is";
    if (condition && isDeclared(attribute) && (unique || indexed.includes(id))) {
      const searches = spellings(typed).map(async (v) => {
        const search = searchFor(attribute, condition, v);
        const { matches } = await someMatches(search, basis, RECORDS_SHOWN).catch(unlessNoKeyword);
        return { attribute, condition, v, records: matches.map(({ e }) => e) };
      });
      found.push(...(await Promise.all(searches)).filter(({ records }) => records.length > 0));
    }
  }
  const known = await names(
    found.flatMap(({ records }) => records),
    basis,
  );
  return (
    found.length > 0 &&
    table("list", ["Found where", "Records", ""], found, ({ attribute, condition, v, records }) =>
      h(
        "tr",
        {},
        h("td", {}, text(`${attribute.ident} ${CONDITIONS[condition]} ${v}`)),
        h(
          "td",
          { class: "links" },
          records.map((e) => entityLink(e, known, t)),
        ),
        h(
          "td",
          {},
          h(
            "a",
            { href: link("list", { attribute: attribute.id, condition, v, at: t }) },
            "List all",
          ),
        ),
      ),
    )
  );
}

/** Not every text can be a keyword. @param {unknown} error */
function unlessNoKeyword(error) {
  if (error instanceof Refusal && error.code === "invalid") {
    return { matches: [] };
  }
  throw error;
}
