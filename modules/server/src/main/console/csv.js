// RFC 4180 text that a spreadsheet will not run.

/** @import { Change, Value } from "./api.js" */

const NUMBER = /^-?\d+(\.\d+)?(E[+-]?\d+)?$/i;
// The apostrophe is here so that one leading apostrophe can always be taken off again.
const FORMULA = /^(['\t\r\n]|[\s\p{C}]*[=+\-@＝＋－＠])/u;

/** @param {Value} value */
function cell(value) {
  if (value === null) {
    return "";
  }
  const text = typeof value === "object" ? JSON.stringify(value) : String(value);
  return NUMBER.test(text)
    ? text
    : `"${FORMULA.test(text) ? "'" : ""}${text.replaceAll('"', '""')}"`;
}

/** The byte order mark tells spreadsheets that this is UTF-8. @param {Value[][]} rows */
export function csv(rows) {
  const lines = rows.map((row) => `${row.map(cell).join(",")}\r\n`);
  return new Blob(["\uFEFF", ...lines], { type: "text/csv" });
}

/** @param {Change[]} changes */
export function changesCsv(changes) {
  return csv([
    ["t", "instant", "entity", "attribute", "value", "change", "author", "user", "reason"],
    ...changes.map(({ t, instant, e, a, v, added, author, user, reason }) => [
      ...[t, instant, e, a, v, added ? "added" : "retracted"],
      ...[author, user, reason],
    ]),
  ]);
}
