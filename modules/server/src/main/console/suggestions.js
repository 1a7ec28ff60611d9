// Looks for a text that is no record's unique value in the attributes that have an index.

/** @import { Basis } from "./api.js" */
import { call, Refusal } from "./api.js";
import { CONDITIONS, searchFor } from "./conditions.js";
import { h, table } from "./dom.js";
import { someMatches } from "./matches.js";
import { link } from "./place.js";
import { entityLink, isDeclared, names, text } from "./values.js";

const RECORDS_SHOWN = 5;

/** @type {Record<string, string>} */
const CONDITION_OF_TYPE = { string: "starts", keyword: "is" };

/** An index knows capitals from small letters, so it is asked for each usual way to write a text. @param {string} typed */
function spellings(typed) {
  const small = typed.toLowerCase();
  const capitals = (/** @type {RegExp} */ where) =>
    small.replace(where, (letter) => letter.toUpperCase());
  return [
    ...new Set([typed, small, typed.toUpperCase(), capitals(/^./u), capitals(/(?<!\p{L})\p{L}/gu)]),
  ];
}

/**
 * Returns a table of where a text was found, if anywhere, and any refusal of it as a search for words.
 * @param {string} typed @param {Basis} basis
 */
export async function suggestions(typed, basis) {
  const { t, db, attributes } = basis;
  const query = "[:find [?a ...] :in $ ?flag :where [?a ?flag true]]";
  const [{ result: indexed }, { result: worded }] = await Promise.all(
    ["db/index", "db/fulltext"].map((flag) =>
      call("v1/query", { query, args: [flag], asOf: t, db }),
    ),
  );
  const found = [];
  let refusal = "";
  for (const attribute of [...attributes.values()].filter(isDeclared)) {
    const { id, type, unique } = attribute;
    const byStart = (unique || indexed.includes(id)) && CONDITION_OF_TYPE[type];
    const tries = byStart ? spellings(typed).map((v) => [byStart, v]) : [];
    if (type === "string" && worded.includes(id)) {
      tries.push(["words", typed]);
    }
    const searches = tries.map(async ([condition, v]) => {
      const search = searchFor(attribute, condition, v);
      const { matches } = await someMatches(search, basis, RECORDS_SHOWN).catch((error) => {
        // Not every text can be a keyword, or a search for words.
        if (!(error instanceof Refusal && error.code === "invalid")) {
          throw error;
        }
        if (condition === "words") {
          refusal = error.message;
        }
        return { matches: [] };
      });
      return { attribute, condition, v, records: matches.map(({ e }) => e) };
    });
    found.push(...(await Promise.all(searches)).filter(({ records }) => records.length > 0));
  }
  const known = await names(
    found.flatMap(({ records }) => records),
    basis,
  );
  const others =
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
    );
  return { others, refusal };
}
