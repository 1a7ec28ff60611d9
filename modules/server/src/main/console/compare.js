// An entity at two moments, side by side.

/** @import { View } from "./entity.js" */
import { attributeById, call } from "./api.js";
import { count, form, h, labelled, saveButton, table } from "./dom.js";
import { elsewhereNotices, holds, tenureBy } from "./holders.js";
import {
  causeCell,
  momentInput,
  onlyChanges,
  pin,
  readRows,
  recordRow,
  resolve,
} from "./record.js";
import { differences } from "./rows.js";
import { namedChangesCsv } from "./values.js";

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
  const [earlier, later] = await Promise.all([
    resolve(params.from ?? String(steps[0].first.t), newest, params.from ? params.db : newest.db),
    resolve(params.to, newest, params.db),
  ]);
  if (earlier.t > later.t) {
    throw new Error("The earlier moment comes after the later one. Swap them.");
  }
  const { rows, before, after } = await readRows(e, earlier, later);
  const between = steps.filter(({ first }) => first.t > earlier.t && first.t <= later.t).length;
  const changed = rows.filter((row) => row.changed && (!row.part || row.moved)).length;
  // By its number, a diff leads from whichever record had that number at the earlier moment.
  const ident = attributeById(later, known && newest.attributes.get(known.ident)?.id);
  const [was, is] = [earlier, later].map(({ t }) => known && tenureBy(known.tenures, t, e));
  const byNumber = known && ident?.unique && is?.e === e && was?.e !== e && holds(was, earlier.t);
  const diff = {
    entity: byNumber ? [ident.ident, known.value] : e,
    from: earlier.t,
    to: later.t,
    db: later.db,
  };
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
      saveButton("Differences as CSV", `${name}-t${earlier.t}-t${later.t}.csv`, async () =>
        namedChangesCsv((await call("v1/diff", diff)).result, later),
      ),
    ),
    elsewhereNotices(shared, e, earlier.t, "the earlier moment"),
    elsewhereNotices(shared, e, later.t, "the later moment"),
    table(
      "record compared",
      ["Attribute", heading(earlier), heading(later), "Last changed"],
      "only" in params ? differences(rows) : rows,
      (row) =>
        recordRow(
          row,
          side(before(row), row.changed && "del"),
          side(after(row), row.changed && "ins"),
          causeCell(story, row.changed ? story.cause(row, later.t) : undefined, true),
        ),
      (row) => row.changed,
    ),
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
