// What the views of an entity share: its name, the tabs and the exports.

/** @import { Basis } from "./api.js" */
/** @import { SharedValue } from "./holders.js" */
import {
  attributeById,
  basis,
  newestBasis,
  parseExactly,
  parseToSend,
  policyApplies,
  send,
} from "./api.js";
import { count, h, problem, saveButton } from "./dom.js";
import {
  formerNotice,
  holdersNotice,
  holds,
  lookupValues,
  sharedValues,
  tenureBy,
  tenures,
} from "./holders.js";
import { parentNotice } from "./parents.js";
import { go, link, submit } from "./place.js";
import { readMoment, resolve, Story } from "./record.js";
import { referrers } from "./referrers.js";
import { othersNotice } from "./suggestions.js";
import { namedChangesCsv, names, text } from "./values.js";

/**
 * @typedef {{story: Story, newest: Basis, shared: SharedValue[], known?: SharedValue, name: string}} Subject
 *   `known` is the unique value by which the record was found, or else is titled
 * @typedef {object} View
 * @property {string} page
 * @property {string} moment the field that holds the latest moment shown
 * @property {(story: Story, params: Record<string, string>,
 *   submit: (fields: Record<string, string>) => void) => Node} controls
 * @property {(subject: Subject, params: Record<string, string>) => Promise<Node>} body
 */

const TABS = [
  { page: "timeline", label: "Timeline", moment: "at" },
  { page: "compare", label: "Compare two dates", moment: "to" },
  { page: "referrers", label: "What refers to it", moment: "at" },
];

/** @param {View} view @param {Record<string, string>} params @param {AbortSignal} left */
export async function entityPage(view, params, left) {
  const e = Number(params.e);
  if (!Number.isSafeInteger(e)) {
    throw new Error(
      `"${params.e ?? ""}" is not an entity id. Choose Find, and type the claim number there.`,
    );
  }
  const newest = await newestBasis();
  if (params.db !== newest.db) {
    // The peer refuses unless the link's moment lies in a history that both databases share.
    await basis((await readMoment(params[view.moment], newest)).asOf, params.db);
  }
  const story = await Story.of(e, newest);
  if (story.steps.length === 0) {
    return factlessPage(story, params);
  }
  if (params.db !== newest.db) {
    // An id that was given after the fork may have been another record's.
    await basis(story.steps[0].first.t, params.db);
  }
  // The page itself reports a moment that cannot be read.
  const shown = await resolve(params[view.moment], newest, params.db).catch(() => newest);
  const name = (await names([e], shown)).get(e) ?? (await nearestName(story, shown));
  const title = name?.text ?? `Entity ${e}`;
  const file = `${title.slice(0, 80)}-t${newest.t}`;
  const shared = await sharedValues(story, newest);
  const { by, is } = params;
  const sought = is && attributeById(newest, Number(by))?.ident;
  const sent = is && parseLinked(is);
  const titled = attributeById(newest, name?.key)?.ident;
  const known = sought
    ? {
        ident: sought,
        value: parseExactly(is, String),
        sent,
        tenures: await tenures(sought, sent, newest),
      }
    : shared.find(({ ident }) => ident === titled);
  const subject = { story, newest, shared, known, name: title.slice(0, 80) };
  let submitted = 0;
  const show = async (/** @type {Record<string, string>} */ fields) => {
    const own = ++submitted;
    const then = await recordAt(subject, fields[view.moment]);
    if (own === submitted && !left.aborted) {
      await submit(view.page, { e: then, by, is, ...fields });
    }
  };
  const mentions = new Set([
    ...Object.values(name?.values ?? {}),
    ...(await lookupValues(story, newest)),
  ]);
  const summary = [
    Object.keys(name?.values ?? {}).join(", "),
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
        await parentNotice(e, shown),
        params.q && othersNotice(params.q, e, shown),
      ),
      saveButton("History as CSV", `${file}.csv`, async (recount) =>
        namedChangesCsv(await story.reread(recount), newest),
      ),
      saveButton("History with proofs", `${file}.export.json`, () =>
        send("v1/export", { entity: e, asOf: newest.t, db: newest.db }),
      ),
    ),
    h(
      "nav",
      { class: "tabs", "aria-label": "Views" },
      TABS.map(({ page, label, moment }) =>
        h(
          "a",
          {
            href: link(page, { e, by, is, [moment]: params[view.moment] }),
            "aria-current": page === view.page && "page",
          },
          label,
        ),
      ),
      h("a", { href: link("reads", { id: e, name: [...mentions].join("\n") }) }, "Who read it"),
    ),
    ...shared.map((value) => holdersNotice(value, e)),
    known && formerNotice(known, e, shown.t),
    view.controls(story, params, show),
    await view.body(subject, params).catch(problem),
  ];
}

/** Facts may refer to an entity that has none to show. @param {Story} story @param {Record<string, string>} params */
async function factlessPage(story, params) {
  const { e, basis: newest } = story;
  const name = `Entity ${e}`;
  const lack = policyApplies() ? "has no facts that you may see" : "has never had any facts";
  return [
    problem(`${name} ${lack}. For a claim number, choose Find and type it there.`),
    h("h1", {}, "What refers to it"),
    referrers.controls(story, params, (fields) => go(referrers.page, { e, ...fields })),
    await referrers.body({ story, newest, shared: [], name }, params).catch(problem),
  ];
}

/** @param {string} json a value in a link */
function parseLinked(json) {
  try {
    return parseToSend(json);
  } catch (cause) {
    throw new Error("This link was cut short. Copy all of it, or find the record again.", {
      cause,
    });
  }
}

/**
 * Returns the record that had this one's number at a moment. If none had, it is this one, unless
 * that came later than the number's last holder.
 * @param {Subject} subject @param {string} typed
 */
async function recordAt({ story, newest, known }, typed) {
  const moment = known && (await resolve(typed, newest, newest.db).catch(() => undefined));
  const then = moment && tenureBy(known.tenures, moment.t, story.e);
  return then && (holds(then, moment.t) || story.steps[0].first.t > moment.t) ? then.e : story.e;
}

/**
 * Returns what an entity was called just before its last change by a moment, or else first.
 * @param {Story} story @param {Basis} moment
 */
async function nearestName({ e, steps, basis: { db } }, moment) {
  const last = steps.findLast(({ first }) => first.t <= moment.t);
  return (
    await names([e], await basis(last ? Math.max(0, last.first.t - 1) : steps[0].first.t, db))
  ).get(e);
}
