// Which records have held a unique value, and when. A number can be given again once it is free.

/** @import { Basis, Fact, Value } from "./api.js" */
/** @import { Story } from "./record.js" */
import { call, parseExactly, parseToSend, send } from "./api.js";
import { h } from "./dom.js";
import { link } from "./place.js";
import { asText, FIRST_TRANSACTION, text, when } from "./values.js";

/**
 * @typedef {{t: number, instant: string}} Moment
 * @typedef {{e: number, from: Moment, until?: Moment}} Tenure
 * @typedef {{ident: string, value: Value, sent: Value, tenures: Tenure[]}} SharedValue
 *   `value` is for showing, and `sent` for requests
 */

const QUERY = `[:find ?t ?added ?e ?instant :in $ ?a ?v
  :where [?e ?a ?v ?tx ?added] [(tx->t ?tx) ?t] [?tx :db/txInstant ?instant]]`;

/**
 * Lists them oldest first.
 * @param {string} ident @param {Value} value @param {Basis} newest
 */
export async function tenures(ident, value, { t, db }) {
  /** @type {{result: [number, boolean, number, string][]}} */
  const { result } = await call("v1/query", {
    query: QUERY,
    args: [ident, value],
    history: true,
    asOf: t,
    db,
  });
  /** @type {Tenure[]} */
  const found = [];
  for (const [t, added, e, instant] of result) {
    const open = found.findLast((tenure) => tenure.e === e);
    if (added) {
      found.push({ e, from: { t, instant } });
    } else if (open) {
      open.until = { t, instant };
    }
  }
  return found;
}

/**
 * Returns the holder at t, or else the last to have let go. Tenures can overlap from before the
 * attribute was unique: the record on screen then goes first, and next the one that kept the value.
 * @param {Tenure[]} all @param {number} t @param {number} [shown]
 */
export function tenureBy(all, t, shown) {
  const end = (/** @type {Tenure} */ { until }) => until?.t ?? Number.MAX_SAFE_INTEGER;
  const begun = all.filter(({ from }) => from.t <= t).sort((a, b) => end(a) - end(b));
  return begun.find((tenure) => tenure.e === shown && holds(tenure, t)) ?? begun.at(-1);
}

/** @param {Tenure | undefined} tenure @param {number} t */
export function holds(tenure, t) {
  return tenure !== undefined && (tenure.until?.t ?? Number.POSITIVE_INFINITY) > t;
}

/**
 * Finds those of a record's latest unique values that some other record has held too.
 * @param {Story} story @param {Basis} newest
 * @returns {Promise<SharedValue[]>}
 */
export async function sharedValues({ e, changes }, newest) {
  const latest = new Map(
    changes
      .filter((change) => change.e === e && change.added && newest.attributes.get(change.a)?.unique)
      .map((change) => [change.a, change]),
  );
  const all = await Promise.all(
    [...latest].map(async ([ident, change]) => {
      const sent = await asSent(change, newest);
      return { ident, value: change.v, sent, tenures: await tenures(ident, sent, newest) };
    }),
  );
  return all.filter((shared) => shared.tenures.some((tenure) => tenure.e !== e));
}

/**
 * Reads a fact's value again, in a form that can be sent. As it is shown, a double looks like a decimal.
 * @param {Fact} fact @param {Basis} newest
 */
async function asSent({ e, a, v, t }, newest) {
  const reply = await send("v1/query", {
    query: "[:find [?v ...] :in $ ?e ?a ?tx :where [?e ?a ?v ?tx true]]",
    args: [e, a, FIRST_TRANSACTION + t],
    history: true,
    asOf: newest.t,
    db: newest.db,
  });
  const json = await reply.text();
  const place = parseExactly(json, String).result.map(asText).indexOf(asText(v));
  return parseToSend(json).result[place];
}

/** Lists every record that has held a value. @param {SharedValue} shared @param {number} shown */
export function holdersNotice({ ident, value, tenures }, shown) {
  return h(
    "div",
    { class: "notice holders" },
    h("q", {}, text(asText(value))),
    " has been the ",
    text(ident),
    " of more than one record:",
    h(
      "ul",
      {},
      tenures.map(({ e, from, until }) =>
        h(
          "li",
          {},
          h("a", { href: link("timeline", { e, at: until && until.t - 1 }) }, `Entity ${e}`),
          until ? [" from ", when(from), " until ", when(until)] : [" since ", when(from)],
          e === shown && h("b", {}, " (shown here)"),
        ),
      ),
    ),
  );
}

/**
 * Says that the record on screen had given up the value that it was found by, if it had.
 * @param {SharedValue} sought @param {number} shown @param {number} t
 */
export function formerNotice({ ident, value, tenures }, shown, t) {
  const last = tenures.findLast(({ e, from }) => e === shown && from.t <= t);
  return (
    last?.until &&
    !holds(last, t) &&
    h(
      "p",
      { class: "notice former" },
      [h("q", {}, text(asText(value))), " was this record's ", text(ident)],
      [" until ", when(last.until), "."],
    )
  );
}

/**
 * Lists every value by which a request could ever have looked a record up.
 * @param {Story} story @param {Basis} newest
 */
export async function lookupValues({ e, changes }, { t, db, attributes }) {
  /** @type {{result: number[]}} */
  const { result: everUnique } = await call("v1/query", {
    query: "[:find [?a ...] :where [?a :db/unique]]",
    history: true,
    asOf: t,
    db,
  });
  return changes
    .filter((change) => change.e === e && everUnique.includes(attributes.get(change.a)?.id ?? -1))
    .flatMap(({ v }) => v)
    .filter((value) => value !== null)
    .map(asText);
}

/**
 * Says that a value of the record on screen was another's at some moment, if it was.
 * @param {SharedValue[]} values @param {number} shown @param {number} t @param {string} moment
 */
export function elsewhereNotices(values, shown, t, moment) {
  return values.map(({ value, tenures }) => {
    const then = tenureBy(tenures, t, shown);
    return (
      then !== undefined &&
      then.e !== shown &&
      holds(then, t) &&
      h(
        "p",
        { class: "problem" },
        `At ${moment}, `,
        h("q", {}, text(asText(value))),
        " was another record: ",
        h("a", { href: link("timeline", { e: then.e, at: t }) }, `entity ${then.e}`),
        ".",
      )
    );
  });
}
