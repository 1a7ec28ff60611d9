// Looks for a text that is no record's unique value in the attributes that have an index.

/** @import { Attribute, Basis } from "./api.js" */
import { call, Refusal } from "./api.js";
import { CONDITIONS, Misfit, searchFor } from "./conditions.js";
import { h, table } from "./dom.js";
import { someMatches } from "./matches.js";
import { link } from "./place.js";
import { spellings } from "./spellings.js";
import { entityLink, isDeclared, names, text } from "./values.js";

const RECORDS_SHOWN = 5;

/**
 * Lists the conditions under which to look for a text in an index.
 * @param {Attribute} attribute @param {string} typed @param {Basis} basis
 */
async function indexedTries(attribute, typed, basis) {
  switch (attribute.type) {
    case "string":
      return (await spellings(attribute, typed, basis)).map((v) => ["starts", v]);
    case "keyword":
      return (await spellings(attribute, typed.replace(/^:/, ""), basis)).map((v) => ["is", v]);
    default:
      return attribute.type === "ref" ? [] : [["is", typed]];
  }
}

/**
 * Returns a table of where a text was found, if anywhere, its records with their names, and any refusal of it as a search for words.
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
    const tries = unique || indexed.includes(id) ? await indexedTries(attribute, typed, basis) : [];
    if (type === "string" && worded.includes(id)) {
      tries.push(["words", typed]);
    }
    const searches = tries.map(async ([condition, v]) => {
      const run = async () => someMatches(searchFor(attribute, condition, v), basis, RECORDS_SHOWN);
      const { matches } = await run().catch((error) => {
        // Not every text can be a value of this type, or a search for words.
        if (!(error instanceof Misfit || (error instanceof Refusal && error.code === "invalid"))) {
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
  const records = [...new Set(found.flatMap((row) => row.records))];
  const known = await names(records, basis);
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
  return { others, records, known, refusal };
}

/**
 * Says what else Find has for the text that led to a record. The record's page does not wait for that.
 * @param {string} q @param {number} e @param {Basis} basis
 */
export function othersNotice(q, e, basis) {
  const href = link("find", { q, at: basis.t, all: "yes" });
  const all = h("a", { href }, "See other matches");
  const notice = h("p", { class: "others quiet" }, all);
  suggestions(q.trim(), basis).then(
    ({ records, known }) => {
      const others = records.filter((one) => one !== e).slice(0, RECORDS_SHOWN);
      notice.prepend(...others.flatMap((one) => [entityLink(one, known, basis.t), " · "]));
      notice.classList.toggle("empty", others.length === 0);
    },
    () => notice.prepend("The search for other records failed. "),
  );
  return notice;
}
