// What the two views of an entity share: its name, the tabs and the exports.

/** @import { Basis } from "./api.js" */
import { basis, send } from "./api.js";
import { changesCsv } from "./csv.js";
import { count, h, problem, saveButton } from "./dom.js";
import { link } from "./place.js";
import { Story } from "./record.js";
import { names, text } from "./values.js";

/**
 * @typedef {object} View
 * @property {string} page
 * @property {(story: Story, params: Record<string, string>) => Node} controls
 * @property {(story: Story, newest: Basis, params: Record<string, string>, name: string) =>
 *   Promise<Node>} body
 */

const TABS = { timeline: "Timeline", compare: "Compare two dates" };

/** @param {View} view @param {Record<string, string>} params */
export async function entityPage(view, params) {
  const e = Number(params.e);
  if (!Number.isSafeInteger(e)) {
    throw new Error(`"${params.e}" is not an entity id.`);
  }
  const newest = await basis();
  const story = await Story.of(e, newest);
  if (story.steps.length === 0) {
    throw new Error(`Entity ${e} has never had any facts.`);
  }
  const name = (await names([e], newest)).get(e) ?? (await lastName(story));
  const title = name?.text ?? `Entity ${e}`;
  const file = `${title.slice(0, 80)}-t${newest.t}`;
  const summary = [
    name?.attribute,
    `entity ${e}`,
    `${count(story.changes.length, "change")} in ${count(story.steps.length, "transaction")}`,
  ];
  return [
    h(
      "div",
      { class: "title" },
      h(
        "div",
        {},
        h("h1", {}, text(title)),
        h("p", { class: "quiet" }, summary.filter(Boolean).join(" · ")),
      ),
      saveButton("History as CSV", `${file}.csv`, async () => changesCsv(story.changes)),
      saveButton("History with proofs", `${file}.export.json`, async () =>
        (await send("v1/export", { entity: e, asOf: newest.t, db: newest.db })).blob(),
      ),
    ),
    h(
      "p",
      { class: "quiet caution" },
      "Proofs hold whole transactions, which may mention other records.",
    ),
    h(
      "nav",
      { class: "tabs", "aria-label": "Views" },
      Object.entries(TABS).map(([page, label]) =>
        h("a", { href: link(page, { e }), "aria-current": page === view.page && "page" }, label),
      ),
    ),
    view.controls(story, params),
    await view.body(story, newest, params, title.slice(0, 80)).catch(problem),
  ];
}

/** Returns what an entity was called just before its last change. @param {Story} story */
async function lastName({ e, steps }) {
  return (await names([e], await basis(steps[steps.length - 1].first.t - 1))).get(e);
}
