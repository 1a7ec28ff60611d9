// Runs Datalog at any moment.

/** @import { Basis, Tree, Value } from "./api.js" */
/** @import { Page } from "./main.js" */
/** @import { Names } from "./values.js" */
import { allRows, call, newestBasis, parseToSend } from "./api.js";
import { csv, Day, Time } from "./csv.js";
import { count, differs, h, labelled, saveButton, table } from "./dom.js";
import { editorPage, SHOWN_ROWS } from "./editor.js";
import { formatExactly } from "./moments.js";
import { link, zone } from "./place.js";
import { pin, resolve } from "./record.js";
import { findShape, kindOf, tabulate } from "./shape.js";
import { asText, entityLink, idOf, isDeclared, names, text } from "./values.js";

const ENTITY = "entity";

/** @type {Page} */
export function queryPage(params, left, drawEarly) {
  const args = labelled(
    "Arguments, in JSON with commas between",
    h("input", { id: "args", name: "args", value: params.args, size: 44, autocomplete: "off" }),
  );
  const language = { page: "query", title: "Query", label: "Datalog", controls: [args] };
  return editorPage({ ...language, prepare: () => prepare(params) }, params, left, drawEarly);
}

/** @param {Record<string, string>} params */
async function prepare(params) {
  const newest = await newestBasis();
  const moment = resolve(params.at, newest, params.db);
  await Promise.allSettled([moment]);
  const attributes = [...newest.attributes.values()]
    .filter(isDeclared)
    .sort((a, b) => a.ident.localeCompare(b.ident))
    .map(({ ident, type, many, unique }) =>
      h(
        "p",
        {},
        text(`:${ident}`),
        h("small", {}, [unique && "unique", many && "many", type].filter(Boolean).join(" ")),
      ),
    );
  return {
    example: example(newest),
    guide: [h("h2", {}, "Attributes"), ...attributes],
    run: async () => run(params, await moment),
  };
}

/** @param {Basis} newest */
function example(newest) {
  const keys = [...newest.attributes.values()].filter((a) => a.unique && isDeclared(a));
  const ident = keys.at(0)?.ident ?? "db/ident";
  return `[:find ?key\n :where [?e :${ident} ?key]]`;
}

/** @param {Record<string, string>} params @param {Basis & {note: string, moving: boolean}} moment */
async function run({ q, args = "" }, moment) {
  const request = { query: q, args: parseArguments(args), asOf: moment.t, db: moment.db };
  const { result, next } = await call(
    "v1/query",
    { ...request, limit: SHOWN_ROWS },
    { edn: true, instant: (text, tag) => (tag === "#date" ? text : formatExactly(text, zone())) },
  );
  const shape = findShape(q);
  const targets = shape.columns.map((column) => target(q, column, moment));
  const entitySets = shape.columns.map((column) => {
    const [, variable] = /^\( ?distinct (\S+) ?\)$/.exec(column) ?? [];
    return variable !== undefined && target(q, variable, moment) === ENTITY;
  });
  const withRefs = (/** @type {Value[]} */ row) =>
    row.map((value, i) =>
      entitySets[i] && Array.isArray(value) ? value.map((id) => ({ "db/id": id })) : value,
    );
  const { columns, rows: plain } = tabulate(shape, result);
  const rows = plain.map(withRefs);
  const entities = columns.flatMap((_, i) => (targets[i] === ENTITY ? [i] : []));
  const namesIn = (/** @type {Value[][]} */ some) =>
    names(
      some
        .flatMap((row) => [...entities.map((i) => idOf(row[i])), ...row.flatMap(bareRefs)])
        .filter(Number.isSafeInteger),
      moment,
    );
  const known = await namesIn(rows);
  /** @param {Value[]} row @param {Names} named */
  const cells = (row, named) => [
    ...row.map((value, i) =>
      targets[i] === ENTITY ? (named.get(idOf(value))?.text ?? value) : withNames(value, named),
    ),
    ...entities.map((i) => (Number.isSafeInteger(idOf(row[i])) ? row[i] : null)),
  ];
  const size = next ? `The first ${count(rows.length, "row")}` : count(rows.length, "row");
  return h(
    "section",
    {},
    h(
      "div",
      { class: "stepper" },
      h("h2", {}, `${size} · ${moment.note}`),
      pin({ at: moment }),
      saveButton("All rows as CSV", `query-t${moment.t}.csv`, async (recount) => {
        /** @param {string} text @param {string} tag */
        const instant = (text, tag) => (tag === "#date" ? new Day(text) : new Time(text, zone()));
        const options = { edn: true, instant };
        const answer = shape.single
          ? (await call("v1/query", request, options)).result
          : await allRows(request, options.instant);
        const all = tabulate(shape, answer).rows.map(withRefs);
        const named = await namesIn(all);
        const saved = all.map((row) => cells(row, named));
        const shown = rows.map((row) => cells(row, known));
        recount(rows.length + (next ? 1 : 0), all.length, differs(shown, saved, !next, asShown));
        return csv([[...columns, ...entities.map((i) => `${columns[i]} id`)], ...saved]);
      }),
    ),
    table("list", columns.map(text), rows, (row) =>
      h(
        "tr",
        {},
        row.map((value, i) => {
          const shown = value !== null && text(asText(withNames(value, known)));
          const to = targets[i];
          if (to === ENTITY) {
            const e = idOf(value);
            return h(
              "td",
              {},
              shown && Number.isSafeInteger(e) ? entityLink(e, known, moment.t) : shown,
            );
          }
          return h("td", {}, shown && to ? h("a", { href: to(asText(value)) }, shown) : shown);
        }),
      ),
    ),
  );
}

/** Writes a file's instants as the page has them. @this {any} @param {string} key @param {unknown} value */
function asShown(key, value) {
  return this[key] instanceof Time ? formatExactly(this[key].instant, zone()) : value;
}

/** Tells whether a value is a ref that a pull has not followed. @param {Value} value */
function isBareRef(value) {
  return isTree(value) && Object.keys(value).join() === "db/id";
}

/** Lists the ids of the bare refs in a pulled tree. @param {Value} value @returns {number[]} */
function bareRefs(value) {
  if (!isTree(value)) {
    return [];
  }
  const parts = Object.values(value);
  return isBareRef(value) ? parts.map(idOf) : parts.flatMap(bareRefs);
}

/**
 * Adds to each bare ref in a pulled tree the name of its record.
 * @param {Value} value @param {Names} known @returns {Value}
 */
function withNames(value, known) {
  if (!isTree(value)) {
    return value;
  }
  if (Array.isArray(value)) {
    return value.map((part) => withNames(part, known));
  }
  const name = isBareRef(value) && known.get(idOf(value["db/id"]));
  return name
    ? { ...name.values, ...value }
    : Object.fromEntries(Object.entries(value).map(([key, part]) => [key, withNames(part, known)]));
}

/** @param {Value} value @returns {value is Value[] | Tree} */
function isTree(value) {
  return (
    Array.isArray(value) || (value !== null && Object.getPrototypeOf(value) === Object.prototype)
  );
}

/** Numbers go to the peer digit for digit. @param {string} typed */
function parseArguments(typed) {
  try {
    return parseToSend(`[${typed}]`);
  } catch (cause) {
    throw new Error(
      'The arguments are not JSON. Put text and dates in double quotes, with commas between: "C-1001", 5000, "2024-05-20T00:00:00Z"',
      { cause },
    );
  }
}

/**
 * Tells whether the query uses a column as an entity, or else makes links for a unique value.
 * @param {string} query @param {string} column @param {Basis} moment
 * @returns {typeof ENTITY | ((value: string) => string) | undefined}
 */
function target(query, column, { attributes, t }) {
  const kind = kindOf(query, column, (a, place) => {
    const attribute = attributes.get(a);
    if (attribute && (place === "e" || attribute.type === "ref")) {
      return ENTITY;
    }
    return attribute?.unique && attribute.type !== "instant" ? attribute : undefined;
  });
  return kind === undefined || kind === ENTITY
    ? kind
    : (value) => link("find", { q: value, a: kind.ident, at: t });
}
