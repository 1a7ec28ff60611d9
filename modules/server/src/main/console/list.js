// Lists the records that had some value at a moment.

/** @import { Basis } from "./api.js" */
import { attributeById, newestBasis, Refusal } from "./api.js";
import { CONDITIONS, Misfit, searchFor } from "./conditions.js";
import { form, h, labelled, problem } from "./dom.js";
import { recordsCalled } from "./find.js";
import { matchesSection, noRecord } from "./matches.js";
import { submit } from "./place.js";
import { momentInput, resolve } from "./record.js";
import { isDeclared } from "./values.js";

/** @param {Record<string, string>} params */
export async function listPage(params) {
  const newest = await newestBasis();
  const attributes = [...newest.attributes.values()].sort(
    (a, b) => +isDeclared(b) - +isDeclared(a) || a.ident.localeCompare(b.ident),
  );
  /** @param {string} name @param {[string, string][]} options */
  const select = (name, options) =>
    h(
      "select",
      { id: name, name },
      options.map(([value, label]) =>
        h("option", { value, selected: value === params[name] }, label),
      ),
    );
  return [
    h("h1", {}, "List records"),
    form(
      { class: "controls" },
      (fields) => submit("list", { ...fields, db: newest.db }),
      labelled(
        "Attribute",
        select(
          "attribute",
          attributes.map(({ id, ident }) => [String(id), ident]),
        ),
      ),
      labelled("Condition", select("condition", Object.entries(CONDITIONS))),
      labelled(
        "Value",
        h("input", { id: "v", name: "v", value: params.v, size: 32, autocomplete: "off" }),
      ),
      labelled("As it stood on", momentInput("at", params.at)),
      h("button", { class: "primary" }, "List"),
    ),
    params.attribute ? await list(params, newest).catch(problem) : null,
  ];
}

/** @param {Record<string, string>} params @param {Basis} newest */
async function list({ attribute: id, condition = "is", v = "", at, db }, newest) {
  const moment = await resolve(at, newest, db);
  const attribute = attributeById(moment, Number(id));
  if (!attribute) {
    return h("p", { class: "notice" }, `${moment.note}. The attribute did not exist yet.`);
  }
  const { ident, type } = attribute;
  if (v === "" && condition !== "any") {
    throw new Error(`Type a value, or choose "${CONDITIONS.any}".`);
  }
  const typed = type === "ref" && condition === "is" ? await soleRecord(v, newest, moment.t) : v;
  try {
    const hint = type === "keyword" ? " A keyword must be typed whole, as in status/open." : "";
    return await matchesSection(searchFor(attribute, condition, typed), moment, ident, hint);
  } catch (cause) {
    if (cause instanceof Refusal && cause.code === "invalid" && type !== "string") {
      throw new Misfit(attribute, v, cause);
    }
    if (cause instanceof Refusal && cause.code === "timeout") {
      const advice = `Narrow the condition, or ask an admin to give ${ident} an index.`;
      throw new Error(`The search ran out of time. ${advice}`, { cause });
    }
    throw cause;
  }
}

/** Returns the id of the record that a text names. @param {string} typed @param {Basis} newest @param {number} t */
async function soleRecord(typed, newest, t) {
  const records = new Set((await recordsCalled(typed, newest, t)).map(({ e }) => e));
  // A fact may refer to a record that has no facts to show.
  if (records.size === 0 && /^#?\d+$/.test(typed.trim())) {
    return typed.replace("#", "");
  }
  if (records.size !== 1) {
    const cause = records.size === 0 ? `${noRecord()} has` : "Several records have";
    throw new Error(
      `${cause} had "${typed}" as an id, or in an attribute that is now unique. Find the record, and choose "What refers to it".`,
    );
  }
  return String([...records][0]);
}
