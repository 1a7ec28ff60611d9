// Reads a reply in EDN. Unlike JSON, it tells a decimal from a text that looks like one.

const TOKENS = /"[^"\\]*(?:\\.[^"\\]*)*"|#?[[({]|[\])}]|[^\s,[\](){}"]+/g;
const NUMBER = /^(-?\d[\d.E+-]*)([MN]?)$/;
const WORDS = new Map(Object.entries({ nil: null, true: true, false: false }));

/** A number, digit for digit. */
export class Numeral {
  /** @param {string} text @param {boolean} exact false for floating point */
  constructor(text, exact) {
    this.text = text;
    this.exact = exact;
  }

  toJSON() {
    return String(Number(this.text)) === this.text ? Number(this.text) : this.text;
  }
}

/**
 * Gives what the same reply in JSON would, but with numerals.
 * @param {string} edn @param {(text: string, tag: string) => unknown} instant makes the value of an instant
 */
export function parseEdn(edn, instant = String) {
  return items(edn.matchAll(TOKENS), instant)[0];
}

/**
 * Reads up to a closing bracket.
 * @param {Iterator<RegExpMatchArray>} tokens @param {(text: string, tag: string) => unknown} instant
 * @returns {any[]}
 */
function items(tokens, instant) {
  const found = [];
  for (let next = tokens.next(); !next.done; next = tokens.next()) {
    const [token] = next.value;
    if ("])}".includes(token)) {
      break;
    }
    if (token === "{") {
      const flat = items(tokens, instant);
      found.push(Object.fromEntries(flat.flatMap((key, i) => (i % 2 ? [] : [[key, flat[i + 1]]]))));
    } else if (["[", "(", "#{"].includes(token)) {
      found.push(items(tokens, instant));
    } else if (token === "#inst" || token === "#date") {
      found.push(instant(JSON.parse(tokens.next().value[0]), token));
    } else if (!token.startsWith("#")) {
      // Every other tag is followed by the text that JSON would have.
      found.push(atom(token));
    }
  }
  return found;
}

/** @param {string} token */
function atom(token) {
  const [, digits, suffix] = NUMBER.exec(token) ?? [];
  if (digits) {
    return new Numeral(digits, suffix !== "" || !digits.includes("."));
  }
  if (token.startsWith('"')) {
    return JSON.parse(token);
  }
  return WORDS.has(token) ? WORDS.get(token) : token.replace(/^:/, "");
}
