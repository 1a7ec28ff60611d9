// Reads two states of an entity, and knows who made each of its facts.

/** @import { Basis, Change, Value } from "./api.js" */
/** @import { Recount } from "./dom.js" */
/** @import { Row } from "./rows.js" */
import { allPages, basis, call, peerTimeMs } from "./api.js";
import { differs, h } from "./dom.js";
import { formatInstant, parseMoment } from "./moments.js";
import { here, link, zone } from "./place.js";
import { align, replacement } from "./rows.js";
import { batches, FIRST_TRANSACTION, names, text, valueNode, when, who } from "./values.js";

/** The whole history of an entity and its parts, up to a basis. */
export class Story {
  /** @type {Map<string, Change[]>} */
  #byFact = new Map();

  /** One for each transaction, oldest first. @type {{first: Change, facts: number}[]} */
  steps = [];

  /**
   * Never keep one for a later page: rights change without a trace in the history.
   * @param {number} e @param {Basis} newest
   */
  static async of(e, newest) {
    const changes = await changesOf(e, newest);
    const parts = changes.map((change) => change.e).filter((one) => one !== e);
    return new Story(e, newest, changes, await writes(parts, newest));
  }

  /**
   * @param {number} e @param {Basis} basis @param {Change[]} changes
   * @param {Set<string>} written what {@link writes} gives for its parts
   */
  constructor(e, basis, changes, written) {
    this.written = written;
    this.e = e;
    this.basis = basis;
    this.changes = changes;
    for (const change of changes) {
      const key = JSON.stringify([change.e, basis.attributes.get(change.a)?.id, change.v]);
      this.#byFact
        .set(key, this.#byFact.get(key) ?? [])
        .get(key)
        ?.push(change);
      if (this.steps.at(-1)?.first.t !== change.t) {
        this.steps.push({ first: change, facts: 0 });
      }
      this.steps[this.steps.length - 1].facts++;
    }
  }

  /** Reads the changes again, for a file. @param {Recount} recount */
  async reread(recount) {
    const changes = await changesOf(this.e, this.basis);
    recount(this.changes.length, changes.length, differs(this.changes, changes, true));
    return changes;
  }

  /** Tells whether a transaction only moved the part that has a fact. @param {Change} change */
  isMove({ e, a, t, added }) {
    return (
      e !== this.e && !this.written.has([e, this.basis.attributes.get(a)?.id, t, added].join())
    );
  }

  /** Returns the change that left a row as it was at t. @param {Row} row @param {number} t */
  cause({ e, attribute, before, after }, t) {
    const key = JSON.stringify([e, attribute.id, after ?? before]);
    const last = this.#byFact.get(key)?.findLast((change) => change.t <= t);
    return last?.added === (after !== undefined) ? last : undefined;
  }
}

/** @param {number} entity @param {Basis} basis @returns {Promise<Change[]>} */
function changesOf(entity, { t, db }) {
  return allPages("v1/history", { entity, components: true, asOf: t, db });
}

/**
 * Says which attributes of some entities each transaction wrote itself.
 * @param {number[]} entities @param {Basis} basis
 */
async function writes(entities, { t, db }) {
  /** @type {Set<string>} */
  const written = new Set();
  for (const batch of batches(entities)) {
    /** @type {[number, number, number, boolean][]} */
    const rows = await allPages("v1/query", {
      query: "[:find ?e ?a ?tx ?added :in $ [?e ...] :where [?e ?a _ ?tx ?added]]",
      args: [batch],
      history: true,
      asOf: t,
      db,
    });
    for (const [e, a, tx, added] of rows) {
      written.add([e, a, tx - FIRST_TRANSACTION, added].join());
    }
  }
  return written;
}

/**
 * Fixes a typed moment as a basis.
 * @param {string | undefined} typed
 * @param {Basis} newest
 * @param {string | undefined} from the database that a number comes from, if that is known
 */
export async function resolve(typed, newest, from) {
  const { asOf, meaning } = await readMoment(typed, newest);
  const db = from ?? newest.db;
  if (typeof asOf === "number" && asOf > newest.t && db === newest.db) {
    throw new Error(
      `This peer has no transaction ${asOf}: its newest is ${newest.t}. For a date, type the year, the month and the day, as in 2024-12-31.`,
    );
  }
  const fixed =
    asOf === undefined && db === newest.db
      ? newest
      : await basis(asOf, typeof asOf === "number" ? from : db);
  const other = typeof asOf === "number" ? await recorded(fixed) : `after transaction ${fixed.t}`;
  return { ...fixed, asOf, note: `${meaning} · ${other}`, moving: asOf === undefined };
}

/** Says when a basis's last transaction was saved. @param {Basis} basis */
async function recorded(basis) {
  return basis.t === 0
    ? "before anything was recorded"
    : `recorded ${formatInstant(await lastInstant(basis), zone())} in ${zone()}`;
}

/**
 * Reads a typed moment. It is still to come only if neither the peer's clock nor a transaction has
 * passed it.
 * @param {string | undefined} typed @param {Basis} newest
 */
export async function readMoment(typed, newest) {
  const byClock = parseMoment(typed ?? "", zone(), peerTimeMs());
  return byClock.toCome && newest.t > 0
    ? parseMoment(typed ?? "", zone(), Date.parse(await lastInstant(newest)))
    : byClock;
}

/** @param {Basis} basis @returns {Promise<string>} */
async function lastInstant({ t, db }) {
  const request = { entity: FIRST_TRANSACTION + t, pattern: ["db/txInstant"], asOf: t, db };
  const { result } = await call("v1/pull", request);
  return result["db/txInstant"];
}

/**
 * Returns a link to this page with "now" fixed as a number. It also becomes the page's URL.
 * @param {Record<string, Basis & {moving: boolean}>} moments by field
 */
export function pin(moments) {
  const { page, params } = here();
  const moving = Object.entries(moments).filter(([, moment]) => moment.moving);
  const fixed = Object.fromEntries(moving.map(([field, { t }]) => [field, t]));
  const href = link(page, { ...params, ...fixed, db: moving.at(0)?.[1].db });
  return moving.length > 0 && h("a", { class: "pin", href }, "Link to this moment");
}

/**
 * In a link a bare number is a transaction. One that is typed may be a year or a date, so it needs a t.
 * @param {string} name @param {string | undefined} value
 */
export function momentInput(name, value) {
  const input = h("input", {
    id: name,
    name,
    value: value?.replace(/^\d+$/, "t$&"),
    title: "A date (meaning the end of that day), a date and time, or a transaction such as t42",
    placeholder: "YYYY-MM-DD, or now",
    size: 19,
    autocomplete: "off",
  });
  input.addEventListener("input", () => {
    const typed = input.value.trim();
    input.setCustomValidity(
      /^\d{4,}$/.test(typed)
        ? `Type a date as 2024-12-31, or t${typed} for the transaction with that number.`
        : "",
    );
  });
  return input;
}

/** @param {string} label @param {Record<string, string>} params */
export function onlyChanges(label, params) {
  const box = h("input", { type: "checkbox", id: "only", name: "only", checked: "only" in params });
  box.addEventListener("change", () => box.form?.requestSubmit());
  return h("label", { class: "check" }, box, label);
}

/**
 * Reads a record at two bases, and returns its rows with the means to draw their values.
 * @param {Basis & {e: number}} earlier whose t is -1 before the built-in facts
 * @param {Basis & {e: number}} later of another entity, if the record's number was given again
 */
export async function readRows(earlier, later) {
  const [before, after] = await Promise.all(
    [earlier, later].map(async ({ e, t, db, attributes }) => {
      const request = { entity: e, pattern: ["*"], asOf: t, db };
      return { tree: t < 0 ? null : (await call("v1/pull", request)).result, attributes };
    }),
  );
  const [gone, own] =
    earlier.e === later.e ? [[], align(before, after)] : replacement(before, after);
  const rows = [...gone, ...own];
  const idents = new Map([...later.attributes.values()].map(({ id, ident }) => [id, ident]));
  for (const row of rows) {
    row.attribute = {
      ...row.attribute,
      ident: idents.get(row.attribute.id) ?? row.attribute.ident,
    };
  }
  const refs = rows.filter((row) => row.attribute.type === "ref");
  const [oldNames, newNames] = await Promise.all([
    names(refs.map((row) => row.before).filter(isId), earlier),
    names(refs.map((row) => row.after).filter(isId), later),
  ]);
  return {
    rows,
    gone: new Set(gone),
    before: (/** @type {Row} */ row) =>
      row.before !== undefined && valueNode(row.before, row.attribute, oldNames, earlier.t),
    after: (/** @type {Row} */ row) =>
      row.after !== undefined && valueNode(row.after, row.attribute, newNames, later.t),
  };
}

/** @param {Value | undefined} value */
function isId(value) {
  return typeof value === "number";
}

/** @param {Row} row @param {...Node} cells */
export function recordRow(row, ...cells) {
  const name = h(
    "th",
    { scope: "row", class: `depth-${Math.min(row.depth, 4)}` },
    text(row.attribute.ident),
  );
  return h("tr", { class: row.part ? "part" : undefined }, name, ...cells);
}

/** @param {Story} story @param {Change | undefined} change @param {boolean} withReason */
export function causeCell(story, change, withReason) {
  return h(
    "td",
    { class: "cause", title: withReason ? undefined : (change?.reason ?? undefined) },
    change && [
      h("a", { href: link("timeline", { e: story.e, at: change.t }) }, when(change)),
      " ",
      h("span", {}, who(change)),
      story.isMove(change) &&
        h(
          "small",
          { class: "move" },
          change.added ? " (came with its part)" : " (left with its part)",
        ),
      withReason && change.reason !== null && h("q", {}, text(change.reason)),
    ],
  );
}
