// RFC 4180 text that a spreadsheet will neither run nor alter.

/** @import { Attribute, Change, Value } from "./api.js" */
import { Numeral } from "./edn.js";

/** @typedef {Value | Numeral} Cell a string is text, whatever it looks like */

const SPREADSHEET_DIGITS = 15;
const EXACT_TYPES = ["long", "ref", "bigint", "bigdec"];
const FLOATING_TYPES = ["double", "float"];

// The apostrophe is here so that one leading apostrophe can always be taken off again.
const FORMULA = /^(['\t\r\n]|[\s\p{C}]*[=+\-@＝＋－＠])/u;
const CONSTANT = /^\s*(true|false|#[A-Z/\d]+[!?]?)\s*$/i;

/** The words that may stand in a date or a time, in English and in the browser's language. */
const DATE_WORDS = new Set([
  ...["a", "p", "am", "pm", "sept"],
  ...["en", undefined].flatMap((locale) =>
    /** @type {const} */ (["long", "short"]).flatMap((month) => {
      const format = new Intl.DateTimeFormat(locale, { month, timeZone: "UTC" });
      return Array.from({ length: 12 }, (_, i) =>
        format.format(Date.UTC(2000, i)).toLowerCase().replace(".", ""),
      );
    }),
  ),
]);

/** Tells whether a spreadsheet may take a text for a number, a date or a time. @param {string} text */
function looksNumeric(text) {
  const words = text.replace(/(?<=[\d.])[et](?=[+-]?\d)/gi, "").match(/\p{L}+/gu) ?? [];
  return /\p{Nd}/u.test(text) && words.every((word) => DATE_WORDS.has(word.toLowerCase()));
}

/** @param {Numeral} numeral */
function isTooLong({ text, exact }) {
  const digits = text.replace(/E.*|\D/gi, "").replace(/^0+|0+$/g, "");
  return exact && digits.length > SPREADSHEET_DIGITS;
}

/** @param {Cell} value @returns {string} */
function cell(value) {
  if (value === null || typeof value === "boolean") {
    return String(value ?? "");
  }
  if (typeof value === "number") {
    return cell(new Numeral(String(value), true));
  }
  if (value instanceof Numeral) {
    return isTooLong(value) ? `"'${value.text}"` : value.text;
  }
  const text = typeof value === "string" ? value : JSON.stringify(value);
  const guarded =
    typeof value === "string" && (FORMULA.test(text) || CONSTANT.test(text) || looksNumeric(text));
  return `"${guarded ? "'" : ""}${text.replaceAll('"', '""')}"`;
}

/** The byte order mark tells spreadsheets that this is UTF-8. @param {Cell[][]} rows */
export function csv(rows) {
  const lines = rows.map((row) => `${row.map(cell).join(",")}\r\n`);
  return new Blob(["\uFEFF", ...lines], { type: "text/csv" });
}

/** @param {Change[]} changes @param {Map<string, Attribute>} attributes */
export function changesCsv(changes, attributes) {
  /** @param {string} a @param {Value} v */
  function typed(a, v) {
    const type = attributes.get(a)?.type ?? "";
    const exact = EXACT_TYPES.includes(type);
    return exact || FLOATING_TYPES.includes(type) ? new Numeral(String(v), exact) : v;
  }
  return csv([
    ["t", "instant", "entity", "attribute", "value", "change", "author", "user", "reason"],
    ...changes.map(({ t, instant, e, a, v, added, author, user, reason }) => [
      ...[t, instant, e, a, typed(a, v), added ? "added" : "retracted"],
      ...[author, user, reason],
    ]),
  ]);
}
