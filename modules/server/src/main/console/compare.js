// An entity at two moments, side by side.

/** @import { Basis, Change } from "./api.js" */
/** @import { View } from "./entity.js" */
import { attributeById, call } from "./api.js";
import { changesCsv } from "./csv.js";
import { count, form, h, labelled, saveButton, table } from "./dom.js";
import { elsewhereNotices, holds, tenureBy } from "./holders.js";
import { zone } from "./place.js";
import {
  causeCell,
  momentInput,
  onlyChanges,
  pin,
  readRows,
  recordRow,
  resolve,
  Story,
} from "./record.js";
import { differences } from "./rows.js";
import { entitiesIn, names } from "./values.js";

/** @type {View["controls"]} */
function controls({ steps }, params, submit) {
  return form(
    { class: "controls" },
    submit,
    labelled("Earlier", momentInput("from", params.from ?? String(steps[0].first.t))),
    labelled("Later", momentInput("to", params.to)),
    h("button", { class: "primary" }, "Compare"),
    onlyChanges("Only differences", params),
  );
}

/** @type {View["body"]} */
async function body({ story, newest, shared, known, name }, params) {
  const { e, steps } = story;
  const later = await resolve(params.to, newest, params.db);
  const earlier = params.from
    ? await resolve(params.from, newest, params.db)
    : await resolve(String(Math.min(steps[0].first.t, later.t)), newest, newest.db);
  if (earlier.t > later.t || typedMs(earlier) > typedMs(later)) {
    throw new Error("The earlier moment comes after the later one. Swap them.");
  }
  // By its number, a comparison leads from whichever record had that number at the earlier moment.
  const ident = attributeById(later, known && newest.attributes.get(known.ident)?.id);
  const [was, is] = [earlier, later].map(({ t }) => known && tenureBy(known.tenures, t, e));
  const byNumber =
    known && was && ident?.unique && is?.e === e && was.e !== e && holds(was, earlier.t);
  const former = byNumber ? await Story.of(was.e, newest) : story;
  const { rows, gone, before, after } = await readRows(
    { ...earlier, e: former.e },
    { ...later, e },
  );
  const between = new Set(
    [...former.steps, ...steps]
      .map(({ first }) => first.t)
      .filter((t) => t > earlier.t && t <= later.t),
  ).size;
  // A part that came or went counts by its facts, if it shows any.
  const changed = rows.filter(
    (row, i) => row.changed && (!row.part || row.moved || !(rows[i + 1]?.depth > row.depth)),
  ).length;
  const entity = byNumber ? [ident.ident, known.sent] : e;
  return h(
    "section",
    {},
    h(
      "div",
      { class: "stepper" },
      h(
        "h2",
        {},
        `${count(changed, "difference")}, after ${count(between, "transaction")} in between`,
      ),
      pin({ from: earlier, to: later }),
      saveButton("Differences as CSV", `${name}-t${earlier.t}-t${later.t}.csv`, async (recount) => {
        const file = await differencesCsv(entity, earlier, later);
        await Promise.all([...new Set([former, story])].map((one) => one.reread(recount)));
        return file;
      }),
    ),
    elsewhereNotices(shared, e, earlier.t, "the earlier moment"),
    elsewhereNotices(shared, e, later.t, "the later moment"),
    table(
      "record compared",
      ["Attribute", heading(earlier), heading(later), "Last changed"],
      "only" in params ? differences(rows) : rows,
      (row) => {
        const own = gone.has(row) ? former : story;
        return recordRow(
          row,
          side(before(row), row.changed && "del"),
          side(after(row), row.changed && "ins"),
          causeCell(own, row.changed ? own.cause(row, later.t) : undefined, true),
        );
      },
      (row) => row.changed,
    ),
  );
}

/** A transaction's number has no time to compare. @param {{asOf?: number | string}} moment */
function typedMs({ asOf }) {
  if (asOf === undefined) {
    return Number.POSITIVE_INFINITY;
  }
  return typeof asOf === "string" ? Date.parse(asOf) : Number.NaN;
}

/**
 * Names records as the page does: in what went as at the earlier moment, and in what came as at the later.
 * @param {unknown} entity @param {Basis} earlier @param {Basis} later
 */
async function differencesCsv(entity, earlier, later) {
  /** @type {{result: Change[]}} */
  const { result } = await call("v1/diff", { entity, from: earlier.t, to: later.t, db: later.db });
  const mentioned = entitiesIn(result, later);
  const [old, current] = await Promise.all([earlier, later].map((at) => names(mentioned, at)));
  return changesCsv(
    result,
    later.attributes,
    (e, { added }) => (added ? current : old).get(e)?.text,
    zone(),
  );
}

/** @param {{note: string}} moment */
function heading({ note }) {
  return note.split(" · ").map((line, i) => h(i === 0 ? "strong" : "div", {}, line));
}

/** @param {Node | false} value @param {"del" | "ins" | false} mark */
function side(value, mark) {
  return h("td", {}, value && mark ? h(mark, {}, value) : value);
}

/** @type {View} */
export const compare = { page: "compare", moment: "to", controls, body };
