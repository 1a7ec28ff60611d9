// Turns a condition that was typed into a search.

/** @import { Attribute } from "./api.js" */
import { parseToSend } from "./api.js";
import { byValue, byWords } from "./matches.js";
import { parseSpan } from "./moments.js";
import { zone } from "./place.js";

/** @type {Record<string, string>} */
export const CONDITIONS = {
  is: "is",
  starts: "starts with",
  words: "has the words",
  contains: "contains, in any case",
  least: "is at least",
  most: "is at most",
  any: "has any value",
};

const NOT_TEXT = ["ref", "tuple", "boolean", "double", "float"];
const NUMBERS = ["long", "bigint", "bigdec", "double", "float"];
const GROUPED = /^-?\d{1,3}(,\d{3})+(,\d{3}|\.\d+)$/;

/** @type {Record<string, string>} */
const EXAMPLES = {
  bigdec: "1200.50",
  bigint: "1200",
  long: "1200",
  double: "51.5",
  float: "51.5",
  boolean: "true",
  date: "2024-05-20",
  keyword: "status/open",
  tuple: '["C-1", 2]',
};

/** What was typed is no value of an attribute's type. */
export class Misfit extends Error {
  /** @param {Attribute} attribute @param {string} typed @param {unknown} cause */
  constructor({ ident, type }, typed, cause) {
    const advice = type in EXAMPLES ? ` Type one such as ${EXAMPLES[type]}.` : "";
    super(
      type === "instant" && cause instanceof Error
        ? cause.message
        : `"${typed}" is no ${type}, as ${ident} needs.${advice}`,
      { cause },
    );
  }
}

/** Makes what the peer reads as a value of some type. @param {string} type @param {string} typed */
export function typedAs(type, typed) {
  const plain = usual(type, typed);
  return NOT_TEXT.includes(type) ? parseToSend(plain) : plain;
}

/**
 * Respells what has only one reading. 1,200 has two, so it stays as it is and is refused.
 * @param {string} type @param {string} typed
 */
function usual(type, typed) {
  if (type === "boolean") {
    return typed.toLowerCase();
  }
  if (type === "date") {
    return typed.replace(/-(\d)\b/g, "-0$1");
  }
  return NUMBERS.includes(type) && GROUPED.test(typed) ? typed.replaceAll(",", "") : typed;
}

/** @param {Attribute} attribute @param {string} condition @param {string} typed for a ref, an id */
export function searchFor(attribute, condition, typed) {
  const { ident, type } = attribute;
  if (!conditionsOf(type).includes(condition)) {
    const choices = conditionsOf(type).map((name) => `"${CONDITIONS[name]}"`);
    throw new Error(`${ident} is of type ${type}. Choose one of ${choices.join(", ")}.`);
  }
  switch (condition) {
    case "any":
      return byValue(attribute, "", {});
    case "starts":
      return byValue(attribute, "[(clojure.string/starts-with? ?v ?start)]", { "?start": typed });
    case "words":
      return byWords(attribute, typed);
    case "contains":
      return byValue(
        attribute,
        `${fold("?v")} ${fold("?part")} [(clojure.string/includes? ?v-folded ?part-folded)]`,
        { "?part": typed },
      );
  }
  const { first, last, under, over } = span(attribute, typed);
  const least = `[(>= ?v ?first)]${notBetween(under)}`;
  const most = `[(<= ?v ?last)]${notBetween(over)}`;
  switch (condition) {
    case "least":
      return byValue(attribute, least, { "?first": first });
    case "most":
      return byValue(attribute, most, { "?last": last });
    default:
      // A range gives a decimal back as it was stored, and not as it was typed.
      return ["instant", "bigdec"].includes(type)
        ? byValue(attribute, `${least} ${most}`, { "?first": first, "?last": last })
        : byValue(attribute, "", { "?v": first });
  }
}

/** @param {string[] | undefined} gap */
function notBetween(gap) {
  return gap ? ` (not [(> ?v #inst "${gap[0]}")] [(< ?v #inst "${gap[1]}")])` : "";
}

/**
 * Returns the values that a text stands for.
 * @param {Attribute} attribute @param {string} typed
 * @returns {{first: unknown, last: unknown, under?: string[], over?: string[]}}
 */
function span(attribute, typed) {
  const { type } = attribute;
  try {
    const value = typedAs(type, type === "string" ? typed : typed.trim());
    return type === "instant" ? parseSpan(typed, zone()) : { first: value, last: value };
  } catch (cause) {
    throw new Misfit(attribute, typed, cause);
  }
}

/**
 * Makes clauses that take the case from a text. Small letters alone would not do: Σ has two, İ
 * gains a dot, and ß is SS in capitals.
 * @param {string} text a variable
 */
function fold(text) {
  return `[(.replace ${text} "İ" "i") ${text}-plain] [(.toLowerCase ${text}-plain) ${text}-small]
    [(.toUpperCase ${text}-small) ${text}-folded]`;
}

/** @param {string} type */
function conditionsOf(type) {
  if (type === "string") {
    return Object.keys(CONDITIONS);
  }
  return type === "ref" ? ["is", "any"] : ["is", "least", "most", "any"];
}
