// An entity as it stood at one moment, beside the transactions that made it.

/** @import { View } from "./entity.js" */
/** @import { Story } from "./record.js" */
import { basis } from "./api.js";
import { count, form, h, labelled, table } from "./dom.js";
import { elsewhereNotices } from "./holders.js";
import { here, link } from "./place.js";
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
import { text, when, who } from "./values.js";

const NEIGHBOURS = 100;

/** @type {View} */
export const timeline = {
  page: "timeline",
  moment: "at",

  controls: (_, params, submit) =>
    form(
      { class: "controls" },
      submit,
      labelled("As it stood on", momentInput("at", params.at)),
      h("button", { class: "primary" }, "Show"),
      onlyChanges("Only what changed", params),
    ),

  async body({ story, newest, shared }, params) {
    const moment = await resolve(params.at, newest, params.db);
    const elsewhere = elsewhereNotices(shared, story.e, moment.t, "this moment");
    const index = story.steps.findLastIndex((step) => step.first.t <= moment.t);
    const stepper = h(
      "div",
      { class: "stepper" },
      h("h2", {}, moment.note),
      pin({ at: moment }),
      stepLink(story, index - 1, "← Earlier", "ArrowLeft"),
      stepLink(story, index + 1, "Later →", "ArrowRight"),
    );
    const last = story.steps[index]?.first;
    if (!last) {
      const nothing = h(
        "p",
        { class: "notice" },
        shared.length > 0 ? "This record did not exist yet." : "Nothing had been recorded yet.",
      );
      return h(
        "div",
        { class: "timeline" },
        steps(story, index),
        h("section", {}, stepper, nothing, elsewhere),
      );
    }
    const { rows, before, after } = await readRows(
      { ...(last.t > 0 ? await basis(last.t - 1, newest.db) : { ...moment, t: -1 }), e: story.e },
      { ...moment, e: story.e },
    );
    const record = table(
      "record",
      ["Attribute", "Value", "Recorded"],
      "only" in params ? differences(rows) : rows,
      (row) =>
        recordRow(
          row,
          h(
            "td",
            {},
            row.changed
              ? [
                  row.before !== undefined && h("del", {}, before(row)),
                  row.after !== undefined && h("ins", {}, after(row)),
                ]
              : after(row),
          ),
          causeCell(story, story.cause(row, moment.t), false),
        ),
      (row) => row.changed,
    );
    const notice = h(
      "p",
      { class: "notice" },
      h("small", {}, "The last change by then, marked below"),
      when(last),
      " · ",
      who(last),
      last.reason !== null && [" · ", h("q", {}, text(last.reason))],
      rows.every((row) => row.after === undefined) &&
        h("b", {}, " It left the entity with no facts."),
    );
    return h(
      "div",
      { class: "timeline" },
      steps(story, index),
      h("section", {}, stepper, elsewhere, notice, record),
    );
  },
};

/** @param {number} t */
function linkAt(t) {
  return link("timeline", { ...here().params, at: t, db: undefined, q: undefined });
}

/** @param {Story} story @param {number} index @param {string} label @param {string} [key] */
function stepLink({ steps }, index, label, key) {
  const href = steps[index] && linkAt(steps[index].first.t);
  return h("a", { id: key, class: "button", href, "aria-keyshortcuts": key }, label);
}

/** Lists the transactions around one, newest first. @param {Story} story @param {number} index */
function steps(story, index) {
  const from = Math.max(0, index - NEIGHBOURS);
  const to = Math.min(story.steps.length, index + NEIGHBOURS + 1);
  const later = story.steps.length - to;
  return h(
    "nav",
    { class: "steps", "aria-label": "Transactions" },
    later > 0 && stepLink(story, to, count(later, "later transaction")),
    story.steps
      .slice(from, to)
      .map(({ first, facts }, i) =>
        h(
          "a",
          {
            class: "step",
            href: linkAt(first.t),
            "aria-current": from + i === index && "step",
          },
          when(first),
          first.reason !== null && h("span", { class: "reason" }, text(first.reason)),
          h("small", {}, who(first)),
          h("small", {}, `Transaction ${first.t} · ${count(facts, "change")}`),
        ),
      )
      .reverse(),
    from > 0 && stepLink(story, from - 1, count(from, "earlier transaction")),
  );
}
