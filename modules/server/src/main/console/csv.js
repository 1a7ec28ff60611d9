// RFC 4180 text that a spreadsheet will neither run nor alter.

/** @import { Attribute, Change, Value } from "./api.js" */
import { Numeral } from "./edn.js";
import { formatWithOffset, mapInstants } from "./moments.js";

/** @typedef {Value | Numeral | Time | Day} Cell a string is text, whatever it looks like */

const SPREADSHEET_DIGITS = 15;
const EXACT_TYPES = ["long", "bigint", "bigdec"];
const FLOATING_TYPES = ["double", "float"];

// The apostrophe is here so that one leading apostrophe can always be taken off again.
const FORMULA = /^(['\t\r\n]|[\s\p{C}]*[=+\-@＝＋－＠])/u;
const CONSTANT = /^\s*(true|false|#[A-Z/\d]+[!?]?)\s*$/i;

/** An instant in a zone. Its offset keeps spreadsheets from taking it for a local time. */
export class Time {
  /** @param {string} instant @param {string} zone */
  constructor(instant, zone) {
    this.instant = instant;
    this.text = formatWithOffset(instant, zone);
  }

  toJSON() {
    return this.text;
  }
}

/** A calendar day, which a spreadsheet should take for one. */
export class Day {
  /** @param {string} text */
  constructor(text) {
    this.text = text;
  }

  toJSON() {
    return this.text;
  }
}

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
export function isTooLong({ text, exact }) {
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
  if (value instanceof Time || value instanceof Day) {
    return `"${value.text}"`;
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
  // Readers skip a blank line, so a lone empty cell is quoted.
  const lines = rows.map((row) => `${row.map(cell).join(",") || '""'}\r\n`);
  return new Blob(["\uFEFF", ...lines], { type: "text/csv" });
}

/** Makes the cell of a stored value. @param {Value | Numeral} v @param {string} type @param {string} zone @param {string[]} [slots] */
export function typedCell(v, type, zone, slots) {
  if (Array.isArray(v)) {
    return mapInstants(v, slots, (instant) => formatWithOffset(instant, zone));
  }
  if (type === "instant") {
    return new Time(String(v), zone);
  }
  if (type === "date") {
    return new Day(String(v));
  }
  const exact = EXACT_TYPES.includes(type);
  const isNumber = exact || FLOATING_TYPES.includes(type);
  return isNumber && !(v instanceof Numeral) ? new Numeral(String(v), exact) : v;
}

/**
 * Writes records by name where they have one, with their ids in the last two columns.
 * @param {Change[]} changes @param {Map<string, Attribute>} attributes
 * @param {(e: number, change: Change) => string | undefined} name @param {string} zone
 */
export function changesCsv(changes, attributes, name, zone) {
  /** @param {Change} change */
  function typed(change) {
    const { a, v } = change;
    const type = attributes.get(a)?.type ?? "";
    return type === "ref"
      ? (name(Number(v), change) ?? v)
      : typedCell(v, type, zone, attributes.get(a)?.slots);
  }
  return csv([
    [
      ...["t", "instant", "entity", "attribute", "value", "change", "author", "user", "reason"],
      ...["entity id", "value id"],
    ],
    ...changes.map((change) => {
      const { t, instant, e, a, v, added, author, user, reason } = change;
      return [
        ...[t, new Time(instant, zone), name(e, change) ?? e, a, typed(change)],
        ...[added ? "added" : "retracted", author, user, reason],
        ...[e, attributes.get(a)?.type === "ref" ? v : null],
      ];
    }),
  ]);
}
