// Shows the page that the URL names.

/** @import { Child } from "./dom.js" */
import { policyApplies, Refusal } from "./api.js";
import {
  askForCaller,
  caller,
  followBlankAddresses,
  guardAddress,
  returnFromSignIn,
} from "./caller.js";
import { clusterPage } from "./cluster.js";
import { compare } from "./compare.js";
import { form, h, labelled, problem } from "./dom.js";
import { entityPage } from "./entity.js";
import { findPage } from "./find.js";
import { listPage } from "./list.js";
import { chooseZone, here, link, refresh, zone } from "./place.js";
import { providerButtons } from "./providers.js";
import { queryPage } from "./query.js";
import { readsPage } from "./reads.js";
import { referrers } from "./referrers.js";
import { sqlPage } from "./sql.js";
import { timeline } from "./timeline.js";
import {
  hasToken,
  keepTokenOverLoads,
  setToken,
  shareToken,
  signInWith,
  signOut,
  token,
} from "./token.js";

/** @typedef {(params: Record<string, string>, left: AbortSignal) => Promise<Child[]>} Page */

/** @type {Record<string, Page>} */
const PAGES = {
  find: findPage,
  timeline: (params, left) => entityPage(timeline, params, left),
  compare: (params, left) => entityPage(compare, params, left),
  referrers: (params, left) => entityPage(referrers, params, left),
  list: listPage,
  query: queryPage,
  sql: sqlPage,
  reads: readsPage,
  cluster: clusterPage,
};
const MENU = {
  find: "Find",
  list: "List",
  query: "Query",
  sql: "SQL",
  reads: "Reads",
  cluster: "Cluster",
};

const [header, main] = document.body.children;
let visit = new AbortController();
let shownTo = token();

/** What had been typed and not sent when the zone changed, by field. @type {[string, string][]} */
let drafts = [];

/** @type {string[]} */
const arrows = [];

async function show() {
  const linked = /^#token=([\w.~+/=-]+)$/.exec(location.hash);
  if (linked) {
    signInWith(linked[1]);
    history.replaceState(null, "", link("find"));
  }
  if (token() !== shownTo) {
    forgetCaller();
  }
  visit.abort();
  visit = new AbortController();
  const { signal } = visit;
  main.ariaBusy = "true";
  guardAddress();
  const content = await (hasToken() ? callersPage(signal) : signIn()).catch(failure);
  if (signal.aborted) {
    return;
  }
  const focused = document.activeElement?.id;
  header.replaceChildren(...menu(pageName()));
  document.body.classList.toggle("not-admin", caller()?.admin === false);
  main.replaceChildren(h("div", {}, content));
  for (const [id, typed] of drafts.splice(0)) {
    const field = document.getElementById(id);
    if (field) {
      Object.assign(field, { value: typed }).dispatchEvent(new Event("input"));
    }
  }
  const pinned = main.querySelector(".pin")?.getAttribute("href");
  if (pinned) {
    history.replaceState(history.state, "", pinned);
  }
  const marked = main.querySelector(".marked");
  if (marked && marked.getBoundingClientRect().bottom > innerHeight) {
    marked.scrollIntoView({ block: "center" });
  }
  main.ariaBusy = "false";
  document.title = `${main.querySelector("h1")?.textContent ?? "Console"} · Varve`;
  const steps = main.querySelector(".steps");
  const step = steps?.querySelector("[aria-current]");
  if (steps && step instanceof HTMLElement) {
    steps.scrollTop = step.offsetTop - steps.clientHeight / 2;
  }
  if (focused) {
    document.getElementById(focused)?.focus({ preventScroll: true });
  }
  followArrows();
}

/** @param {AbortSignal} left */
async function callersPage(left) {
  if (!caller()) {
    await askForCaller();
    left.throwIfAborted();
    guardAddress();
  }
  return PAGES[pageName()](here().params, left);
}

function pageName() {
  const { page } = here();
  return Object.hasOwn(PAGES, page) ? page : "find";
}

/** The next page may be long in coming, and the last person's must not stay until then. */
function forgetCaller() {
  visit.abort();
  shownTo = token();
  drafts = [];
  guardAddress();
  header.replaceChildren();
  main.replaceChildren();
  document.title = "Varve";
}

/** Takes the next step that an arrow key asked for, once the page of the last one is drawn. */
function followArrows() {
  while (main.ariaBusy !== "true" && arrows.length > 0) {
    const href = document.getElementById(arrows.shift() ?? "")?.getAttribute("href");
    if (href && href !== location.hash) {
      main.ariaBusy = "true";
      location.hash = href;
    }
  }
}

/** @param {unknown} error */
async function failure(error) {
  if (error instanceof Refusal && error.code === "unauthorized") {
    setToken(null);
    guardAddress();
    return signIn(error);
  }
  return [problem(error)];
}

/** @param {Error} [refusal] */
async function signIn(refusal) {
  const submit = (/** @type {Record<string, string>} */ { token }) => {
    signInWith(token.trim());
    refresh();
  };
  return [
    form(
      { class: "sign-in" },
      submit,
      h("h1", {}, "Sign in"),
      refusal && problem(refusal),
      await providerButtons().catch(problem),
      labelled(
        "Token",
        h("input", {
          name: "token",
          type: "password",
          autocomplete: "current-password",
          required: true,
          pattern: "[ -~]+",
          autofocus: true,
        }),
      ),
      h("button", { class: "primary" }, "Sign in"),
      h(
        "p",
        { class: "quiet" },
        "The console only reads, and keeps the token only while some tab shows it. An operator makes one with ",
        h("code", {}, "varve token add --dir D NAME --role read"),
      ),
    ),
  ];
}

/** @param {string} current */
function menu(current) {
  const brand = h(
    "a",
    { class: "brand", href: link("find") },
    h("img", { src: "console/icon.svg", alt: "" }),
    "Varve",
  );
  if (!hasToken()) {
    return [brand];
  }
  const zones = new Set(["UTC", ...Intl.supportedValuesOf("timeZone"), zone()]);
  const zonePicker = h(
    "select",
    { id: "zone", change: () => changeZone(zonePicker.value) },
    [...zones].map((name) => h("option", { selected: name === zone() }, name)),
  );
  return [
    brand,
    h(
      "nav",
      { "aria-label": "Pages" },
      Object.entries(MENU).map(([page, label]) =>
        h("a", { href: link(page), "aria-current": page === current && "page" }, label),
      ),
    ),
    policyApplies()
      ? h("span", { role: "note", title: "Some facts may be hidden from you" }, "A policy applies")
      : "",
    labelled("Dates and times in", zonePicker),
    h("span", { class: "caller" }, caller() && `Signed in as ${caller()?.name}`),
    h("button", { type: "button", click: signOut }, "Sign out"),
  ];
}

/** @param {string} name */
function changeZone(name) {
  drafts = [...main.querySelectorAll("input"), ...main.querySelectorAll("textarea")]
    .filter((field) => field.value !== field.defaultValue && field.type !== "checkbox")
    .map((field) => [field.id, field.value]);
  chooseZone(name);
}

keepTokenOverLoads();
returnFromSignIn();
addEventListener("hashchange", show);
followBlankAddresses();
addEventListener("pageshow", ({ persisted }) => {
  if (persisted) {
    forgetCaller();
    refresh();
  }
});
addEventListener("beforeprint", () => {
  for (const more of main.querySelectorAll("button.more")) {
    while (more instanceof HTMLButtonElement && !more.hidden) {
      more.click();
    }
  }
});
addEventListener("keydown", (event) => {
  const typing =
    event.target instanceof Element &&
    event.target.matches("input:not([type=checkbox]), textarea, select");
  if (
    !typing &&
    !event.altKey &&
    !event.metaKey &&
    !event.shiftKey &&
    event.key.startsWith("Arrow")
  ) {
    arrows.push(event.key);
    followArrows();
  }
});
shareToken(refresh, forgetCaller);
show();
