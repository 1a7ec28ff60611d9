// Runs SQL at any moment.

/** @import { Basis } from "./api.js" */
/** @import { Page } from "./main.js" */
import { lines, newestBasis } from "./api.js";
import { csv, Day, isTooLong } from "./csv.js";
import { count, differs, h, saveButton, table } from "./dom.js";
import { editorPage, SHOWN_ROWS } from "./editor.js";
import { Numeral } from "./edn.js";
import { zone } from "./place.js";
import { pin, resolve } from "./record.js";
import { text } from "./values.js";

const COLUMNS = `SELECT table_name, column_name, udt_name FROM information_schema.columns
ORDER BY left(table_name, 2) = 'db', table_name, ordinal_position`;
const NUMBER = /^(int\d|numeric|float\d)$/;
const MOMENT = /^(date|timestamp)/;

/** @type {Page} */
export function sqlPage(params, left, drawEarly) {
  const language = { page: "sql", title: "SQL", label: "Query", controls: [] };
  return editorPage({ ...language, prepare: () => prepare(params) }, params, left, drawEarly);
}

/** @param {Record<string, string>} params */
async function prepare(params) {
  const newest = await newestBasis();
  const moment = resolve(params.at, newest, params.db);
  const { rows: columns } = await ask(COLUMNS, await moment.catch(() => newest));
  const tables = [...new Set(columns.map(([name]) => name))];
  return {
    example: `SELECT *\nFROM "${tables[0]}"\nLIMIT 100`,
    guide: [
      h("h2", {}, "Tables"),
      ...tables.map((name, i) =>
        h(
          "details",
          { open: i === 0 },
          h("summary", {}, text(String(name))),
          columns
            .filter(([owner]) => owner === name)
            .map(([, column, type]) => h("p", {}, text(String(column)), h("small", {}, type))),
        ),
      ),
    ],
    run: async () => run(params.q, await moment),
  };
}

/**
 * Each value comes as the text that psql would show.
 * @param {string} sql @param {Basis} basis @param {number} [limit]
 * @returns {Promise<{columns: {name: string, type: string}[], rows: (string | null)[][]}>}
 */
async function ask(sql, { t, db }, limit) {
  const [head, ...rest] = await lines("console/sql", { sql, asOf: t, db, timeZone: zone(), limit });
  return { columns: head.columns, rows: rest.map((line) => line.row) };
}

/** @param {string} sql @param {Basis & {note: string, moving: boolean}} moment */
async function run(sql, moment) {
  const { columns, rows } = await ask(sql, moment, SHOWN_ROWS + 1);
  const shown = rows.slice(0, SHOWN_ROWS);
  const size = `${rows.length > SHOWN_ROWS ? "The first " : ""}${count(shown.length, "row")}`;
  const names = columns.map(({ name }) => name);
  const kinds = columns.map(({ type }) => (NUMBER.test(type) ? "number" : undefined));
  return h(
    "section",
    {},
    h(
      "div",
      { class: "stepper" },
      h("h2", {}, `${size} · ${moment.note}`),
      pin({ at: moment }),
      saveButton("All rows as CSV", `sql-t${moment.t}.csv`, async (recount, tell) => {
        const all = (await ask(sql, moment)).rows;
        recount(rows.length, all.length, differs(shown, all, rows.length <= SHOWN_ROWS));
        const cells = all.map((row) => row.map((v, i) => cell(v, columns[i].type)));
        if (cells.some((row) => row.some((one) => one instanceof Numeral && isTooLong(one)))) {
          tell("Numbers of over 15 digits are saved as text. To add them up, use round(…, 2).");
        }
        return csv([names, ...cells]);
      }),
    ),
    table(
      "list",
      names.map((name, i) => h("span", { class: kinds[i] }, text(name))),
      shown,
      (row) =>
        h(
          "tr",
          {},
          row.map((value, i) => h("td", { class: kinds[i] }, value !== null && text(value))),
        ),
    ),
  );
}

/** @param {string | null} value @param {string} type */
function cell(value, type) {
  if (value === null) {
    return null;
  }
  if (type === "bool") {
    return value === "t";
  }
  if (NUMBER.test(type) && /\d/.test(value)) {
    return new Numeral(value, !type.startsWith("float"));
  }
  return MOMENT.test(type) ? new Day(value) : value;
}
