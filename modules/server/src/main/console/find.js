// Finds an entity by a unique value, past or present, and lists the latest transactions.

/** @import { Attribute, Basis, Change, Fact, Stamp } from "./api.js" */
import { attributeById, call, newestBasis, Refusal } from "./api.js";
import { typedAs } from "./conditions.js";
import { count, form, h, labelled, problem, table } from "./dom.js";
import { tenureBy, tenures } from "./holders.js";
import { noRecord } from "./matches.js";
import { link, submit } from "./place.js";
import { resolve } from "./record.js";
import { suggestions } from "./suggestions.js";
import { entityLink, names, text, when, who } from "./values.js";

const LATEST = 15;
const ENTITIES_SHOWN = 4;
const SEARCHED =
  "Attributes with an index were searched as they stood at this moment, and not for former values. " +
  "A text may start with what you typed, in any capitals. " +
  "Any other value must be typed whole, such as the keyword status/open. ";
const ID = "db/id";
const BY_ID = { id: undefined, ident: ID, type: "ref" };

/** @param {Record<string, string>} params @param {AbortSignal} left */
export async function findPage({ q = "", a = "", at, db, all }, left) {
  const newest = await newestBasis();
  const unique = [...newest.attributes.values()].filter((attribute) => attribute.unique);
  const choices = [...unique.map(({ ident }) => ident).sort(), ID];
  return [
    h("h1", {}, "Find a record"),
    form(
      { class: "controls search", role: "search" },
      (fields) => submit("find", fields),
      labelled(
        "A claim number, a name, or the start of one",
        h("input", {
          id: "q",
          name: "q",
          value: q,
          type: "search",
          autofocus: true,
          autocomplete: "off",
        }),
      ),
      labelled(
        "In",
        h(
          "select",
          { name: "a" },
          h("option", { value: "" }, "Any unique attribute"),
          choices.map((ident) => h("option", { value: ident, selected: ident === a }, ident)),
        ),
      ),
      h("button", { class: "primary" }, "Find"),
    ),
    await (q === "" ? latest(newest) : search({ q, only: a, at, db, all }, newest, left)).catch(
      problem,
    ),
  ];
}

/**
 * @param {object} sought
 * @param {string} sought.q
 * @param {string} sought.only the attribute to look in, by its name at that moment, or nothing for all
 * @param {string | undefined} sought.at the moment at which to open what is found
 * @param {string | undefined} sought.db the database that a number in that moment comes from
 * @param {string | undefined} sought.all whether to list what is found, even if it is one record
 * @param {Basis} newest
 * @param {AbortSignal} left
 */
async function search({ q, only, at, db, all }, newest, left) {
  const moment = await resolve(at, newest, db);
  const { t, attributes } = moment;
  const named =
    only === ID
      ? BY_ID
      : (attributeById(newest, attributes.get(only)?.id) ?? newest.attributes.get(only));
  if (only && !named) {
    throw new Error(`There is no attribute ${only}. Choose another.`);
  }
  const found = await recordsCalled(q, newest, t, named);
  const isWide = !only && q.trim() !== "";
  const isSole = !all && new Set(found.map(({ e }) => e)).size === 1;
  // Any small number is some entity's id, so an id alone does not settle what was meant.
  const isSettled = isSole && found[0].ident !== ID;
  const { others, refusal } = isWide && !isSettled ? await suggestions(q.trim(), moment) : {};
  if (isSole && !others) {
    const [{ e, by, is }] = found;
    left.throwIfAborted();
    location.replace(
      link("timeline", { e, by, is, at, db, q: isWide && isSettled ? q : undefined }),
    );
    return null;
  }
  const known = await names(
    found.map(({ e }) => e),
    newest,
  );
  const exact =
    found.length > 0 &&
    table("list", ["Found in", "Record"], found, ({ ident, e }) =>
      h("tr", {}, h("td", {}, text(ident)), h("td", {}, entityLink(e, known, at ? t : undefined))),
    );
  const missed = only
    ? ` as its ${only}. The whole value must match, capitals included. `
    : " as an id, or in an attribute that is now unique. ";
  const notice = h(
    "p",
    { class: "notice" },
    !others && !exact && [`${noRecord()} has had `, h("q", {}, text(q)), missed],
    isWide && SEARCHED,
    "For other attributes, dates or a word within a text, use ",
    h("a", { href: link("list", { v: q, at }) }, "a list"),
    ".",
  );
  const problem =
    refusal &&
    h(
      "p",
      { class: "problem" },
      text(`Texts were not searched for these words, since ${refusal}.`),
    );
  return h("section", {}, !only && h("h2", {}, moment.note), exact, others, problem, notice);
}

/**
 * Lists the records that a text names, as a unique value or an id.
 * @param {string} q @param {Basis} newest @param {number} t
 * @param {Attribute | typeof BY_ID} [only] where to look, if not everywhere
 */
export function recordsCalled(q, newest, t, only) {
  const unique = [...newest.attributes.values()].filter((attribute) => attribute.unique);
  return Promise.all(
    (only ? [only] : [...unique, BY_ID]).map(async ({ id, ident, type }) => {
      // Pasted text often brings spaces along, but a stored value may have them too.
      for (const value of new Set([q, q.trim()])) {
        const e = await holder(ident, type, value, newest, t).catch((error) => {
          const otherType =
            error instanceof SyntaxError || (error instanceof Refusal && error.code === "invalid");
          if (otherType && only) {
            const advice = `Type a value that it can hold, or choose "Any unique attribute".`;
            throw new Error(`"${value}" is no ${type}, as ${ident} needs. ${advice}`);
          }
          return otherType ? undefined : Promise.reject(error);
        });
        if (e !== undefined) {
          return [{ ident, e, by: id, is: id && JSON.stringify(typedAs(type, value)) }];
        }
      }
      return [];
    }),
  ).then((lists) => lists.flat());
}

/**
 * Returns the record that had a value at t, or else the last before, or else the first after.
 * @param {string} ident @param {string} type @param {string} typed @param {Basis} newest
 * @param {number} t
 */
async function holder(ident, type, typed, newest, t) {
  const value = typedAs(type, typed);
  if (ident !== ID) {
    const all = await tenures(ident, value, newest);
    return (tenureBy(all, t) ?? all.at(0))?.e;
  }
  /** @type {{result: Change[]}} */
  const { result } = await call("v1/history", {
    entity: value,
    limit: 1,
    asOf: newest.t,
    db: newest.db,
  });
  return result.at(0)?.e;
}

/** @param {Basis} newest */
async function latest(newest) {
  /** @type {(Stamp & {t: number, facts: Fact[]})[]} */
  const log = [];
  for (let from = Math.max(1, newest.t - LATEST + 1); from <= newest.t; ) {
    const page = await call(`v1/log?from=${from}&to=${newest.t}&db=${newest.db}`);
    log.push(...page.result);
    from = page.next ?? Number.POSITIVE_INFINITY;
  }
  const rows = log.reverse().map((transaction) => {
    const facts = transaction.facts.filter((fact) => !fact.a.startsWith("db/tx"));
    const entities = [...new Set(facts.map((fact) => fact.e))];
    return { ...transaction, entities, shown: entities.slice(0, ENTITIES_SHOWN) };
  });
  const known = await names(
    rows.flatMap((row) => row.shown),
    newest,
  );
  return h(
    "section",
    {},
    h("h2", {}, "Latest transactions"),
    table("list", ["Number", "When", "Who", "Why", "Records"], rows, (row) => {
      const named = row.shown.filter((e) => known.has(e));
      const shown = named.length > 0 ? named : row.shown;
      const rest = row.entities.length - shown.length;
      return h(
        "tr",
        {},
        h("td", {}, row.t),
        h("td", {}, when(row)),
        h("td", {}, who(row)),
        h("td", {}, row.reason !== null && text(row.reason)),
        h(
          "td",
          { class: "links" },
          shown.map((e) => entityLink(e, known, row.t)),
          rest > 0 && h("span", { class: "quiet" }, `and ${count(rest, "other")}`),
        ),
      );
    }),
  );
}
