// Who read what, from the read logs of the listed peers.

/** @import { Tree } from "./api.js" */
import { call } from "./api.js";
import { csv, Time } from "./csv.js";
import { count, form, h, labelled, problem, saveButton, table } from "./dom.js";
import { parseMoment } from "./moments.js";
import { go, link, zone } from "./place.js";
import { momentInput } from "./record.js";
import { text, when } from "./values.js";

/**
 * @typedef {{at: string, peer: string, client?: string, call?: string, request?: Tree, t?: number,
 *   error?: string, lost?: number, crashed?: boolean}} Read
 * @typedef {{result: Read[], next?: string, missing: {peer: string, problem: string}[]}} Found
 */

const MENTIONS_PER_CALL = 200;
const PLUMBING = ["db", "timeoutMs", "limit", "cursor"];

/** @param {Record<string, string>} params */
export async function readsPage(params) {
  /** @param {string} name */
  const input = (name) => h("input", { id: name, name, value: params[name], autocomplete: "off" });
  return [
    h("h1", {}, "Who read what"),
    form(
      { class: "controls" },
      (fields) => go("reads", fields),
      labelled("Token's name", input("client")),
      labelled(
        "Naming any of these values, one to a line",
        h("textarea", { id: "name", name: "name", rows: 3, spellcheck: "false" }, params.name),
      ),
      labelled("Or this entity id", input("id")),
      labelled("Before", momentInput("before", params.before)),
      h("button", { class: "primary" }, "Search"),
    ),
    await search(params).catch((error) =>
      problem(error.code === "forbidden" ? "To see this, sign in with an admin's token." : error),
    ),
  ];
}

/** @param {Record<string, string>} params */
async function search(params) {
  const { asOf } = parseMoment(params.before ?? "", zone());
  if (typeof asOf === "number") {
    throw new Error("Reads are found by time. Type a date as 2024-05-20, or 2024-05-20 14:30.");
  }
  const request = {
    client: params.client?.trim() || undefined,
    mentions: [...(params.name ?? "").split("\n"), params.id]
      .map((value) => value?.trim())
      .filter(Boolean),
    before: asOf,
  };
  const { result, next, missing } = await find(request);
  return h(
    "section",
    {},
    h(
      "div",
      { class: "stepper" },
      h("h2", {}, `${count(result.length, "read")}${next ? ", and older ones to search" : ""}`),
      next &&
        h("a", { class: "button", href: link("reads", { ...params, before: next }) }, "Older"),
      saveButton("These as CSV", "reads.csv", async () =>
        csv([
          ["at", "token", "call", "request", "outcome", "peer"],
          ...result.map((read) => [
            ...[new Time(read.at, zone()), read.client ?? null, read.call ?? null],
            ...[asked(read), outcome(read), read.peer],
          ]),
        ]),
      ),
    ),
    request.mentions.length > 0 &&
      h(
        "p",
        { class: "notice" },
        "These requests or their answers hold one of the values, or were too long to tell. An answer that has only amounts or counts does not name its records.",
      ),
    missing.map((one) => problem(`Reads of ${one.peer} are missing: ${one.problem}`)),
    table("list reads", ["When", "Token", "Call", "Asked for", "Outcome", "Peer"], result, (read) =>
      h(
        "tr",
        {},
        h("td", {}, when({ instant: read.at })),
        [read.client, read.call, asked(read), outcome(read), read.peer].map((value) =>
          h("td", {}, value && text(value)),
        ),
      ),
    ),
  );
}

/**
 * Searches in as many calls as the values need, and ends the page where the shortest answer does.
 * @param {{mentions: string[]}} request @returns {Promise<Found>}
 */
async function find({ mentions, ...rest }) {
  /** @type {Found[]} */
  const pages = [];
  do {
    const some = mentions.slice(pages.length * MENTIONS_PER_CALL).slice(0, MENTIONS_PER_CALL);
    pages.push(await call("v1/reads", { ...rest, mentions: some }));
  } while (pages.length * MENTIONS_PER_CALL < mentions.length);
  const next = pages
    .flatMap((page) => page.next ?? [])
    .sort(newestFirst)
    .at(0);
  const reads = new Map(
    pages.flatMap((page) => page.result.map((read) => [read.peer + read.at, read])),
  );
  return {
    result: [...reads.values()]
      .filter((read) => next === undefined || newestFirst(read.at, next) <= 0)
      .sort((a, b) => newestFirst(a.at, b.at)),
    next,
    missing: pages.flatMap((page) => page.missing),
  };
}

/** Compares instants of three or six decimals. @param {string} a @param {string} b */
function newestFirst(a, b) {
  const [x, y] = [a, b].map((instant) => instant.slice(0, -1));
  return Number(x < y) - Number(x > y);
}

/** @param {Read} read */
function asked({ request = {} }) {
  return Object.entries(request)
    .filter(([name]) => !PLUMBING.includes(name))
    .map(([name, value]) => `${name}: ${JSON.stringify(value)}`)
    .join(", ");
}

/** @param {Read} read */
function outcome({ t, error, lost, crashed }) {
  if (crashed) {
    const counted = lost ? `, and ${count(lost, "read")} could not be logged` : "";
    return `The peer had crashed, so its last reads before this may be missing${counted}`;
  }
  if (lost !== undefined) {
    return `${count(lost, "read")} before this could not be logged`;
  }
  return error ? `Refused: ${error}` : `Answered${t === undefined ? "" : ` at transaction ${t}`}`;
}
