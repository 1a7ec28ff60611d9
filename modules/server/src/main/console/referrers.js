// The records that referred to one record at a moment.

/** @import { View } from "./entity.js" */
import { form, h, labelled } from "./dom.js";
import { byTarget, matchesSection } from "./matches.js";
import { momentInput, resolve } from "./record.js";

/** @type {View} */
export const referrers = {
  page: "referrers",
  moment: "at",

  controls: (_, params, submit) =>
    form(
      { class: "controls" },
      submit,
      labelled("Referring on", momentInput("at", params.at)),
      h("button", { class: "primary" }, "Show"),
    ),

  async body({ story, newest, name }, params) {
    const moment = await resolve(params.at, newest, params.db);
    return matchesSection(await byTarget(story.e, moment), moment, `${name}-referrers`);
  },
};
