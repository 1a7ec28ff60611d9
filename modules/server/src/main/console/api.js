// The peer's HTTP calls. No number passes through a double unless a double holds it exactly.

/**
 * @typedef {null | string | number | boolean | Value[] | Tree} Value
 * @typedef {{[attribute: string]: Value}} Tree
 * @typedef {{instant: string, author: string, user: string | null, reason: string | null}} Stamp
 * @typedef {{e: number, a: string, v: Value, t: number, added: boolean}} Fact
 * @typedef {Fact & Stamp} Change
 * @typedef {{id: number, ident: string, type: string, many: boolean, unique: boolean,
 *   component: boolean}} Attribute
 * @typedef {{t: number, db: string, attributes: Map<string, Attribute>}} Basis
 */

const TOKEN = "varve.token";
const PAGE_ROWS = 20_000;
const TIMEOUT_MS = 30_000;

/** An error that the peer sent. */
export class Refusal extends Error {
  /** @param {{code: string, message: string}} error */
  constructor({ code, message }) {
    super(message);
    this.code = code;
  }
}

export function hasToken() {
  return sessionStorage.getItem(TOKEN) !== null;
}

/** Keeps a token until the tab closes. @param {string | null} token */
export function setToken(token) {
  if (token === null) {
    sessionStorage.removeItem(TOKEN);
  } else {
    sessionStorage.setItem(TOKEN, token);
  }
}

/**
 * Parses JSON, and passes the text of each number that is not a safe integer to `keep`.
 * @param {string} text
 * @param {(source: string) => unknown} keep
 */
export function parseExactly(text, keep) {
  /** @type {(key: string, value: unknown, context?: {source: string}) => unknown} */
  const revive = (_, value, context) => {
    if (typeof value !== "number" || (Number.isSafeInteger(value) && !context)) {
      return value;
    }
    if (!context) {
      throw new Error("This browser cannot read numbers exactly. Use a newer one.");
    }
    return Number.isSafeInteger(value) && String(value) === context.source
      ? value
      : keep(context.source);
  };
  return JSON.parse(text, revive);
}

/** Returns a successful reply as it came. @param {string} path @param {object} [body] */
export async function send(path, body) {
  const request = new Request(path, {
    method: body ? "POST" : "GET",
    headers: { Authorization: `Bearer ${sessionStorage.getItem(TOKEN)}` },
    body: body && JSON.stringify({ timeoutMs: TIMEOUT_MS, ...body }),
    cache: "no-store",
  });
  const reply = await fetch(request).catch((cause) => {
    throw new Error("The peer does not answer.", { cause });
  });
  if (!reply.ok) {
    throw new Refusal((await reply.json()).error);
  }
  return reply;
}

/** @param {string} path @param {object} [body] */
export async function call(path, body) {
  return parseExactly(await (await send(path, body)).text(), String);
}

/**
 * Fixes a moment as a transaction number, with the schema of that time.
 * @param {number | string} [asOf] a number or an instant; the newest basis by default
 * @returns {Promise<Basis>}
 */
export async function basis(asOf) {
  const query = asOf === undefined ? "" : `?asOf=${encodeURIComponent(asOf)}`;
  /** @type {{t: number, db: string, result: Attribute[]}} */
  const { t, db, result } = await call(`v1/schema${query}`);
  return { t, db, attributes: new Map(result.map((attribute) => [attribute.ident, attribute])) };
}

/**
 * Follows a read's cursors to its end.
 * @template T
 * @param {string} path
 * @param {object} body
 * @returns {Promise<T[]>}
 */
export async function allPages(path, body) {
  const pages = [];
  let cursor;
  do {
    const page = await call(path, { ...body, limit: PAGE_ROWS, cursor });
    pages.push(page.result);
    cursor = page.next;
  } while (cursor);
  return pages.flat();
}
