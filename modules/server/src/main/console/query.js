// Runs Datalog at any moment.

/** @import { Basis } from "./api.js" */
import { allPages, basis, call, parseExactly } from "./api.js";
import { csv } from "./csv.js";
import { count, form, h, labelled, problem, saveButton, table } from "./dom.js";
import { go, link } from "./place.js";
import { momentInput, resolve } from "./record.js";
import { findShape, tabulate } from "./shape.js";
import { asText, text } from "./values.js";

const SHOWN_ROWS = 5000;

/** @param {Record<string, string>} params */
export async function queryPage(params) {
  const newest = await basis();
  const editor = form(
    { class: "query" },
    (fields) => go("query", fields),
    labelled(
      "Datalog",
      h(
        "textarea",
        { id: "q", name: "q", rows: 7, spellcheck: "false" },
        params.q ?? example(newest),
      ),
    ),
    h(
      "div",
      { class: "controls" },
      labelled(
        "Arguments, in JSON with commas between",
        h("input", { id: "args", name: "args", value: params.args, size: 44, autocomplete: "off" }),
      ),
      labelled("As of", momentInput("at", params.at)),
      h("button", { class: "primary", title: "Ctrl+Enter" }, "Run"),
    ),
  );
  editor.addEventListener("keydown", (event) => {
    if (event.key === "Enter" && (event.ctrlKey || event.metaKey)) {
      editor.requestSubmit();
    }
  });
  const declared = [...newest.attributes.values()].filter(isDeclared);
  const attributes = h(
    "aside",
    { class: "attributes" },
    h("h2", {}, "Attributes"),
    declared
      .sort((a, b) => a.ident.localeCompare(b.ident))
      .map(({ ident, type, many, unique }) =>
        h(
          "p",
          {},
          text(`:${ident}`),
          h("small", {}, [unique && "unique", many && "many", type].filter(Boolean).join(" ")),
        ),
      ),
  );
  const answer = params.q ? await run(params, newest).catch(problem) : null;
  return [
    h("h1", {}, "Query"),
    h("div", { class: "beside" }, h("div", {}, editor, answer), attributes),
  ];
}

/** @param {{ident: string}} attribute */
function isDeclared({ ident }) {
  return !/^db[./]/.test(ident);
}

/** @param {Basis} newest */
function example(newest) {
  const keys = [...newest.attributes.values()].filter((a) => a.unique && isDeclared(a));
  const ident = keys.at(0)?.ident ?? "db/ident";
  return `[:find ?key\n :where [?e :${ident} ?key]]`;
}

/** @param {Record<string, string>} params @param {Basis} newest */
async function run({ q, args = "", at, db }, newest) {
  const moment = await resolve(at, newest, db);
  const request = { query: q, args: parseArguments(args), asOf: moment.t, db: moment.db };
  const { result, next } = await call("v1/query", { ...request, limit: SHOWN_ROWS });
  const shape = findShape(q);
  const { columns, rows } = tabulate(shape, result);
  const targets = columns.map((column) => target(q, column, moment));
  const size = next ? `The first ${count(rows.length, "row")}` : count(rows.length, "row");
  return h(
    "section",
    {},
    h(
      "div",
      { class: "stepper" },
      h("h2", {}, `${size} · ${moment.note}`),
      saveButton("All rows as CSV", `query-t${moment.t}.csv`, async () => {
        const all = shape.single
          ? (await call("v1/query", request, { edn: true })).result
          : await allPages("v1/query", request, { edn: true });
        return csv([columns, ...tabulate(shape, all).rows]);
      }),
    ),
    table("list", columns.map(text), rows, (row) =>
      h(
        "tr",
        {},
        row.map((value, i) => {
          const shown = value !== null && text(asText(value));
          const to = targets[i];
          return h("td", {}, shown && to ? h("a", { href: to(asText(value)) }, shown) : shown);
        }),
      ),
    ),
  );
}

/** Numbers go to the peer digit for digit. @param {string} typed */
function parseArguments(typed) {
  try {
    return parseExactly(`[${typed}]`, Reflect.get(JSON, "rawJSON"));
  } catch (cause) {
    throw new Error('The arguments are not JSON. Write, for example: "C-1001", 5000', { cause });
  }
}

/**
 * Makes links for a column that the query uses as an entity, or as a unique attribute's value.
 * @param {string} query @param {string} column @param {Basis} moment
 * @returns {((value: string) => string) | undefined}
 */
function target(query, column, { attributes, t }) {
  for (const [, e, a, v] of query.matchAll(/\[\s*(\S+)\s+:([^\s\]]+)\s*([^\s\]]*)/g)) {
    const attribute = attributes.get(a);
    if (attribute && (e === column || (v === column && attribute.type === "ref"))) {
      return (value) => link("timeline", { e: value, at: t });
    }
    if (v === column && attribute?.unique) {
      return (value) => link("find", { q: value, a, at: t });
    }
  }
}
