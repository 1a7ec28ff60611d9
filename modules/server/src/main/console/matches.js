// Lists the records whose facts meet a condition, a page at a time or all as CSV.

/** @import { Attribute, Basis, Value } from "./api.js" */
import { allRows, attributeById, call, policyApplies, Refusal } from "./api.js";
import { csv, typedCell } from "./csv.js";
import { count, differs, h, problem, saveButton, table } from "./dom.js";
import { ancestors, ancestry } from "./parents.js";
import { FIRST_PAGE, here, link, zone } from "./place.js";
import { pin } from "./record.js";
import { entityLink, idOf, names, text, valueNode } from "./values.js";

/**
 * @typedef {{e: number, attribute: Attribute, v: Value}} Match
 * @typedef {{query: string, args: unknown[], match: (row: Value[]) => Match}} Search
 */

const PAGE_ROWS = 100;
const TUPLE_SLOTS = 8;

/** The parts of a refusal that speak of the Datalog, which nobody typed here. */
const OF_THE_QUERY = /^the argument for \?\w+: (\[.*?\]: )?|, or combine searches .*/g;

/**
 * Finds an attribute's facts, in the order of their values.
 * @param {Attribute} attribute
 * @param {string} clauses Datalog that tests ?v
 * @param {Record<string, unknown>} given the other variables of those clauses
 * @returns {Search}
 */
export function byValue(attribute, clauses, given) {
  const inputs = Object.keys(given).join(" ");
  return {
    query: `[:find ?v ?e :in $ ${inputs} :where [?e ${attribute.id} ?v] ${clauses}]`,
    args: Object.values(given),
    match: ([v, e]) => ({
      e: idOf(e),
      attribute,
      v: attribute.type === "ref" ? idOf(v) : v,
    }),
  };
}

/** Finds an attribute's texts that match a full-text search. @param {Attribute} attribute @param {string} words @returns {Search} */
export function byWords(attribute, words) {
  return {
    query: `[:find ?v ?e :in $ ?words :where [(fulltext $ ${attribute.id} ?words) [[?e ?v]]]]`,
    args: [words],
    match: ([v, e]) => ({ e: idOf(e), attribute, v }),
  };
}

/** Finds the facts that refer to a record. @param {number} target @param {Basis} basis @returns {Promise<Search>} */
export async function byTarget(target, basis) {
  const refs = [...basis.attributes.values()].filter(({ type }) => type === "ref");
  const direct = `(and [(ground [${refs.map(({ id }) => id)}]) [?a ...]] [?e ?a ?target])`;
  const inTuples = (await refSlots(basis)).map(
    ([a, slots]) => `(and [(ground ${a}) ?a] [?e ${a} ?tuple]
      [(ground [${slots}]) [?slot ...]] [(get ?tuple ?slot) ?target])`,
  );
  return {
    query: `[:find ?a ?e :in $ ?id
      :where [(entid $ ?id) ?target] (or-join [?a ?e ?target] ${direct} ${inTuples.join(" ")})]`,
    args: [target],
    match: ([a, e]) => ({
      e: idOf(e),
      attribute: /** @type {Attribute} */ (attributeById(basis, idOf(a))),
      v: target,
    }),
  };
}

/**
 * Lists the tuple attributes that hold refs, with the places of those. A composite is left out, since
 * it only repeats other facts.
 * @param {Basis} basis @returns {Promise<[number, number[]][]>}
 */
async function refSlots({ t, db }) {
  const query =
    "[:find ?a ?types :where (or [?a :db/tupleTypes ?types] [?a :db/tupleType ?types])]";
  /** @type {{result: [number, string | string[]][]}} */
  const { result } = await call("v1/query", { query, asOf: t, db });
  return result.flatMap(([a, types]) => {
    const each = Array.isArray(types) ? types : Array(TUPLE_SLOTS).fill(types);
    const slots = each.flatMap((type, slot) => (type === "db.type/ref" ? [slot] : []));
    return slots.length > 0 ? [[a, slots]] : [];
  });
}

/**
 * @param {Search} search @param {Basis} basis @param {number} limit @param {string} [cursor]
 * @returns {Promise<{matches: Match[], next?: string}>}
 */
export async function someMatches({ query, args, match }, { t, db }, limit, cursor) {
  const request = { query, args, asOf: t, db, limit, cursor };
  const { result, next } = await call("v1/query", request).catch((error) => {
    error.message = error.message.replace(OF_THE_QUERY, "");
    throw error;
  });
  return { matches: result.map(match), next };
}

/** Finds what the records of some matches are called, and what they are parts of. @param {Match[]} matches @param {Basis} basis */
async function describe(matches, basis) {
  const records = matches.map(({ e }) => e);
  const above = await ancestors(records, basis);
  const targets = matches
    .filter(({ attribute }) => attribute.type === "ref")
    .map(({ v }) => idOf(v));
  const known = await names([...records, ...targets, ...[...above.values()].flat(2)], basis);
  return { above, known };
}

/**
 * Draws the page of matches that the URL names.
 * @param {Search} search
 * @param {Basis & {note: string, moving: boolean}} moment
 * @param {string} file the start of the CSV's name
 * @param {string} hint follows the notice that nothing matched
 */
export async function matchesSection(search, moment, file, hint = "") {
  const { page, params } = here();
  const fixed = { ...params, at: moment.moving ? moment.t : params.at, db: moment.db };
  const first = h(
    "a",
    { class: "button", href: link(page, { ...fixed, ...FIRST_PAGE }) },
    "First page",
  );
  const found = await someMatches(search, moment, PAGE_ROWS, params.cursor).catch((error) => {
    if (params.cursor && error instanceof Refusal && error.code === "invalid") {
      return undefined;
    }
    throw error;
  });
  if (!found) {
    const cause =
      "This list cannot go on, since its moment, its search or your rights have changed.";
    return h("section", {}, problem(cause), first);
  }
  const { matches, next } = found;
  const { above, known } = await describe(matches, moment);
  const before = (params.cursor && Number(params.rows)) || 0;
  const upTo = before + matches.length;
  const size =
    next || before > 0
      ? `Rows ${(before + 1).toLocaleString("en")} to ${upTo.toLocaleString("en")}${next ? ", and more follow" : ""}`
      : count(matches.length, "row");
  return h(
    "section",
    {},
    h(
      "div",
      { class: "stepper" },
      h("h2", {}, `${size} · ${moment.note}`),
      pin({ at: moment }),
      before > 0 && first,
      next &&
        h(
          "a",
          { class: "button", href: link(page, { ...fixed, cursor: next, rows: upTo }) },
          "Next page",
        ),
      saveButton("All rows as CSV", `${file}-t${moment.t}.csv`, (recount) =>
        matchesCsv(search, moment, (all) => {
          // A file's values come in another notation than a page's.
          const factOf = (/** @type {Match} */ { e, attribute }) => [e, attribute.id];
          const other = differs(matches.map(factOf), all.map(factOf), !next && before === 0);
          recount(upTo + (next ? 1 : 0), all.length, other);
        }),
      ),
    ),
    matches.length === 0
      ? h("p", { class: "notice" }, `${noRecord()} matched at that moment.${hint}`)
      : table(
          "list",
          ["Record", ...(above.size > 0 ? ["Part of"] : []), "Attribute", "Value"],
          matches,
          ({ e, attribute, v }) =>
            h(
              "tr",
              {},
              h("td", {}, entityLink(e, known, moment.t)),
              above.size > 0 &&
                h(
                  "td",
                  {},
                  above.get(e)?.map((chain) => h("div", {}, ancestry(chain, known, moment.t))),
                ),
              h("td", {}, text(attribute.ident)),
              h("td", {}, valueNode(v, attribute, known, moment.t)),
            ),
        ),
  );
}

/** @param {Search} search @param {Basis} basis @param {(all: Match[]) => void} found */
async function matchesCsv({ query, args, match }, basis, found) {
  const rows = await allRows({ query, args, asOf: basis.t, db: basis.db }, String);
  const matches = rows.map((row) => match(/** @type {Value[]} */ (row)));
  found(matches);
  const { above, known } = await describe(matches, basis);
  const name = (/** @type {number} */ e) => known.get(e)?.text ?? e;
  const shownZone = zone();
  return csv([
    ["record", "part of", "attribute", "value", "record id", "part of id", "value id"],
    ...matches.map(({ e, attribute: { ident, type, slots }, v }) => {
      const tops = [...new Set(above.get(e)?.map(([top]) => top))];
      const value = type === "ref" ? name(idOf(v)) : typedCell(v, type, shownZone, slots);
      return [
        name(e),
        oneCell(tops.map(name)),
        ident,
        value,
        e,
        oneCell(tops),
        type === "ref" ? v : null,
      ];
    }),
  ]);
}

/** @param {(string | number)[]} values */
function oneCell(values) {
  return values.length > 1 ? values.join("; ") : (values[0] ?? null);
}

/** Starts a sentence which says that nothing was found. */
export function noRecord() {
  return policyApplies() ? "No record that you may see" : "No record";
}
