// An index knows capitals from small letters. This walks one to learn how it spells a text.

/** @import { Attribute, Basis } from "./api.js" */
import { Refusal, streamed } from "./api.js";

const LAST_CASED_CODE_POINT = 0x1e943;
const LAST_KEYWORD_LETTER = "\uFFDC";

/** Takes the case from a text, as the condition "contains, in any case" does. @param {string} text */
function fold(text) {
  return text.replaceAll("İ", "i").toLowerCase().toUpperCase();
}

/** The letters that folding changes. @type {string[] | undefined} */
let cased;

/** Lists the letters with which a folded text may start. @param {string} folded */
function firstLetters(folded) {
  cased ??= Array.from({ length: LAST_CASED_CODE_POINT + 1 }, (_, i) =>
    String.fromCodePoint(i),
  ).filter((letter) => fold(letter) !== letter);
  const [first] = folded;
  const others = cased.filter(
    (one) => folded.startsWith(fold(one)) || fold(one).startsWith(folded),
  );
  return [...new Set([first, ...others])];
}

/**
 * Lists each way in which an attribute's values start with a text, whatever their capitals.
 * @param {Attribute} attribute has an index @param {string} typed @param {Basis} basis
 */
export function spellings({ id, type }, typed, { t, db }) {
  /** @param {string} start @param {string} rest @returns {Promise<string[]>} */
  async function extend(start, rest) {
    if (rest === "") {
      return [start];
    }
    if (type === "keyword" && rest.startsWith("/")) {
      // Each end of a range must be a keyword, and none ends with a slash.
      return extend(`${start}/`, rest.slice(1));
    }
    const branches = firstLetters(rest).map(async (letter) => {
      const end =
        type === "keyword"
          ? start + letter + LAST_KEYWORD_LETTER
          : start + String.fromCodePoint(Number(letter.codePointAt(0)) + 1);
      const range = { index: "avet", components: [id], start: start + letter, end };
      const found = await streamed("v1/datoms", { ...range, limit: 1, asOf: t, db }).catch(
        (error) =>
          error instanceof Refusal && error.code === "invalid" ? [] : Promise.reject(error),
      );
      return found.length > 0 ? extend(start + letter, rest.slice(fold(letter).length)) : [];
    });
    return (await Promise.all(branches)).flat();
  }
  return extend("", fold(typed));
}
