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

/** Makes what the peer reads as a value of some type. @param {string} type @param {string} typed */
export function typedAs(type, typed) {
  return NOT_TEXT.includes(type) ? parseToSend(typed) : typed;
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
  const value = typedAs(type, type === "string" ? typed : typed.trim());
  const [first, last] = type === "instant" ? parseSpan(typed, zone()) : [value, value];
  switch (condition) {
    case "least":
      return byValue(attribute, "[(>= ?v ?first)]", { "?first": first });
    case "most":
      return byValue(attribute, "[(<= ?v ?last)]", { "?last": last });
    default:
      // A range gives a decimal back as it was stored, and not as it was typed.
      return ["instant", "bigdec"].includes(type)
        ? byValue(attribute, "[(>= ?v ?first)] [(<= ?v ?last)]", { "?first": first, "?last": last })
        : byValue(attribute, "", { "?v": value });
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
