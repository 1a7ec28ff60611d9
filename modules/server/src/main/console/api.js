// The peer's HTTP calls. No number passes through a double unless a double holds it exactly.

/**
 * @typedef {null | string | number | boolean | Value[] | Tree} Value
 * @typedef {{[attribute: string]: Value}} Tree
 * @typedef {{instant: string, author: string, user: string | null, reason: string | null}} Stamp
 * @typedef {{e: number, a: string, v: Value, t: number, added: boolean}} Fact
 * @typedef {Fact & Stamp} Change
 * @typedef {{id: number, ident: string, type: string, many: boolean, unique: boolean,
 *   component: boolean, slots?: string[]}} Attribute
 * @typedef {{edn?: boolean, patienceMs?: number, instant?: (text: string, tag: string) => unknown}} Options
 * @typedef {{t: number, db: string, attributes: Map<string, Attribute>}} Basis
 */

import { parseEdn } from "./edn.js";
import { token } from "./token.js";

const PAGE_ROWS = 20_000;
const TIMEOUT_MS = 30_000;
const PATIENCE_MS = 2 * TIMEOUT_MS;
const EDN = "application/edn";

/** What someone who has only this page can do about each refusal. @type {Record<string, string>} */
const ADVICE = {
  unauthorized: 'Sign in again. If you use a token, paste all of it, from "varve_" on.',
  forbidden: "Ask an operator for the right.",
  "lost-history": "This link is from before a restore. Find the record again, and type a date.",
  "not-ready": 'Try again in a few seconds, or type an earlier date or "now".',
  timeout: "Ask for less: add a clause that narrows a query, such as to one claim's number.",
  "too-large": "Ask for less: add a clause that narrows a query.",
};
const COMPARING_ADVICE = { ...ADVICE, "too-large": "Ask for less: compare two closer dates." };

/** @type {string | undefined} */
let database;

/** Returns the identity of the database that the numbers on screen come from. */
export function identity() {
  return database;
}

let peerMs = 0;

/** Returns the time of the peer's last reply, by its own clock and to the second. */
export function peerTimeMs() {
  return peerMs;
}

let filtered = false;

/** Tells whether the peer last said that a policy applies. */
export function policyApplies() {
  return filtered;
}

let reads = new AbortController();

/**
 * Hangs up on every call, which makes the peer stop working on it. Such a call never returns, so
 * whatever waited for it asks for nothing more and draws nothing.
 */
export function endReads() {
  reads.abort();
  reads = new AbortController();
}

/**
 * A peer's advice is for programs, so this replaces it.
 * @param {string} code @param {string} message @param {Record<string, string>} advice
 */
function explain(code, message, advice) {
  const [, kept] = / is lost: .* ends at transaction (\d+)$/.exec(message) ?? [];
  if (code === "lost-history" && kept) {
    return `${message}. Every date between that transaction and the restore is lost. Type t${kept}, or a date after the restore.`;
  }
  const [cause] = message.split(". Discard the ids");
  return Object.hasOwn(advice, code) ? `${cause}. ${advice[code]}` : message;
}

/** An error that the peer sent. */
export class Refusal extends Error {
  /** @param {{code: string, message: string}} error */
  constructor({ code, message }, advice = ADVICE) {
    super(explain(code, message, advice));
    this.code = code;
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

/** Parses JSON that is to be sent, so that its numbers go digit for digit. @param {string} text */
export function parseToSend(text) {
  return parseExactly(text, Reflect.get(JSON, "rawJSON"));
}

/**
 * Returns the body of a successful reply. A frozen peer keeps its connections open, so only a
 * limit on its silence shows that it has stopped.
 * @template T
 * @param {(body: Response) => Promise<T>} read
 * @param {string} path
 * @param {object} [body]
 * @param {Options} [options]
 */
async function exchange(read, path, body, { edn = false, patienceMs = PATIENCE_MS } = {}) {
  const ended = reads.signal;
  const silent = new AbortController();
  let timer = setTimeout(() => silent.abort(), patienceMs);
  const heard = new TransformStream({
    transform(chunk, out) {
      clearTimeout(timer);
      timer = setTimeout(() => silent.abort(), patienceMs);
      out.enqueue(chunk);
    },
  });
  const caller = token();
  const request = new Request(path, {
    method: body ? "POST" : "GET",
    headers: {
      Authorization: `Bearer ${caller}`,
      Accept: edn ? EDN : "application/json",
    },
    body: body && JSON.stringify({ timeoutMs: TIMEOUT_MS, ...body }),
    cache: "no-store",
    signal: AbortSignal.any([silent.signal, ended]),
  });
  /** @template R @param {Promise<R>} step */
  const patiently = (step) =>
    step
      .catch((cause) => {
        throw new Error("The peer that serves this page does not answer.", { cause });
      })
      .finally(() => ended.aborted && new Promise(() => {}));
  const reply = await patiently(fetch(request));
  peerMs = Date.parse(reply.headers.get("Date") ?? "") || 0;
  const content = new Response(reply.body?.pipeThrough(heard));
  /** @type {Promise<{value: T} | {refusal: string}>} */
  const reading = reply.ok
    ? read(content).then((value) => ({ value }))
    : content.text().then((refusal) => ({ refusal }));
  const answer = await patiently(reading);
  clearTimeout(timer);
  if (token() !== caller) {
    // An Error and no Refusal, which could sign the new caller out.
    throw new Error("This was asked for under an earlier sign-in.");
  }
  if ("refusal" in answer) {
    const { error } = (edn ? parseEdn : JSON.parse)(answer.refusal);
    throw new Refusal(error, path === "v1/diff" ? COMPARING_ADVICE : ADVICE);
  }
  return answer.value;
}

/** Returns a reply's bytes as they came. @param {string} path @param {object} [body] @param {Options} [options] */
export function send(path, body, options) {
  return exchange((reply) => reply.blob(), path, body, options);
}

/**
 * @param {string} path
 * @param {object} [body]
 * @param {Options} options with `edn`, numbers come as numerals
 */
export async function call(path, body, options = {}) {
  const text = await exchange((reply) => reply.text(), path, body, options);
  const reply = options.edn ? parseEdn(text, options.instant) : parseExactly(text, String);
  // A cursor overrules a later asOf.
  const asOf = body && "cursor" in body && "asOf" in body ? body.asOf : undefined;
  if (asOf !== undefined && JSON.stringify(reply.t) !== String(asOf)) {
    throw new Refusal({ code: "invalid", message: "The cursor belongs to another moment." });
  }
  return reply;
}

/**
 * Fixes a moment as a transaction number, with the schema of that time. The basis is of the database
 * that was named, though a restored one may have answered, so reads at it cannot pass the fork.
 * @param {number | string} [asOf] a number or an instant; the newest basis by default
 * @param {string} [from] the database that the number comes from
 * @returns {Promise<Basis>}
 */
export async function basis(asOf, from) {
  const given = Object.entries({ asOf, db: from }).filter(([, value]) => value !== undefined);
  const query = new URLSearchParams(given.map(([name, value]) => [name, String(value)]));
  /** @type {{t: number, db: string, origin?: string, policy?: true, result: Attribute[]}} */
  const { t, db, origin, policy, result } = await call(`v1/schema?${query}`);
  database = db;
  filtered = policy === true;
  return {
    t,
    db: from ?? origin ?? db,
    attributes: new Map(result.map((attribute) => [attribute.ident, attribute])),
  };
}

/** Returns the newest basis. A database that has forked must be named, and no number is sent here. */
export async function newestBasis() {
  return basis(undefined, database).catch(async (error) => {
    if (!(error instanceof Refusal && error.code === "lost-history")) {
      throw error;
    }
    return basis(undefined, (await call("v1/cluster")).db);
  });
}

/**
 * Streams a query's answer, so that the query runs once however many rows it has.
 * @param {object} query @param {(text: string, tag: string) => unknown} instant makes the value of an instant or a date
 * @returns {Promise<Value[]>}
 */
export function allRows(query, instant) {
  return streamed("v1/query", { ...query, stream: true }, instant);
}

/**
 * @param {string} path @param {object} body @param {(text: string, tag: string) => unknown} instant
 * @returns {Promise<Value[]>}
 */
export async function streamed(path, body, instant = String) {
  return (await lines(path, body, instant)).slice(1).map((line) => line.row);
}

/**
 * Returns a stream's head, and then a line for each row.
 * @param {string} path @param {object} body @param {(text: string, tag: string) => unknown} instant
 * @returns {Promise<any[]>}
 */
export async function lines(path, body, instant = String) {
  const text = await exchange((reply) => reply.text(), path, body, { edn: true });
  const all = parseEdn(`[${text}]`, instant);
  if (!all.pop().end) {
    throw new Error("The answer was cut short. Try again.");
  }
  return all;
}

/**
 * Follows a read's cursors to its end.
 * @template T
 * @param {string} path
 * @param {object} body
 * @param {Options} [options]
 * @returns {Promise<T[]>}
 */
export async function allPages(path, body, options) {
  const pages = [];
  let cursor;
  do {
    const page = await call(path, { ...body, limit: PAGE_ROWS, cursor }, options);
    pages.push(page.result);
    cursor = page.next;
  } while (cursor);
  return pages.flat();
}

/** Finds an attribute whatever it is called at a basis. @param {Basis} basis @param {number | undefined} id */
export function attributeById({ attributes }, id) {
  return [...attributes.values()].find((attribute) => attribute.id === id);
}
