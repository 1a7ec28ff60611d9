// Shows the page that the URL names.

/** @import { Child } from "./dom.js" */
import { endReads, newestBasis, policyApplies, Refusal } from "./api.js";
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

/**
 * @callback Page
 * @param {Record<string, string>} params
 * @param {AbortSignal} left
 * @param {(content: Child[]) => void} drawEarly shows something while the rest is read
 * @returns {Promise<Child[]>}
 */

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

/** The fields whose text is to outlast a change of zone. @type {(HTMLInputElement | HTMLTextAreaElement)[]} */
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
  leave();
  visit = new AbortController();
  const { signal } = visit;
  main.ariaBusy = "true";
  guardAddress();
  const content = await (hasToken() ? callersPage(signal) : signIn()).catch(failure);
  if (signal.aborted) {
    return;
  }
  draw(content, h("div"));
  const pinned = main.querySelector(".pin")?.getAttribute("href");
  if (pinned) {
    history.replaceState(history.state, "", pinned);
  }
  const marked = main.querySelector(".marked");
  if (marked && marked.getBoundingClientRect().bottom > innerHeight) {
    marked.scrollIntoView({ block: "center" });
  }
  main.ariaBusy = "false";
  const steps = main.querySelector(".steps");
  const step = steps?.querySelector("[aria-current]");
  if (steps && step instanceof HTMLElement) {
    steps.scrollTop = step.offsetTop - steps.clientHeight / 2;
  }
  followArrows();
  if (caller() && pageName() === "cluster") {
    // That page cannot wait for a basis, and says itself what is wrong if there is none.
    const applied = policyApplies();
    await Promise.allSettled([newestBasis()]);
    if (applied !== policyApplies()) {
      header.replaceChildren(...menu(pageName()));
    }
  }
}

function leave() {
  visit.abort();
  endReads();
}

/** @param {Child[]} content @param {Element} holder */
function draw(content, holder = main.querySelector(":scope > div") ?? h("div")) {
  const focused = document.activeElement?.id;
  // An element that stays is moved, which makes it forget how far it was scrolled.
  const scrolled = [...main.querySelectorAll("textarea, aside")].map((one) => ({
    one,
    top: one.scrollTop,
  }));
  header.replaceChildren(...menu(pageName()));
  document.body.classList.toggle("not-admin", caller()?.admin === false);
  holder.replaceChildren(...h("div", {}, content).childNodes);
  main.replaceChildren(holder);
  for (const { one, top } of scrolled) {
    one.scrollTop = top;
  }
  for (const draft of drafts.splice(0)) {
    const field = document.getElementById(draft.id);
    if (field && field !== draft) {
      Object.assign(field, { value: draft.value }).dispatchEvent(
        new Event("input", { bubbles: true }),
      );
    }
  }
  document.title = `${main.querySelector("h1")?.textContent ?? "Console"} · Varve`;
  if (focused) {
    document.getElementById(focused)?.focus({ preventScroll: true });
  }
}

/** @param {AbortSignal} left */
async function callersPage(left) {
  if (!caller()) {
    await askForCaller();
    left.throwIfAborted();
    guardAddress();
  }
  return PAGES[pageName()](here().params, left, draw);
}

function pageName() {
  const { page } = here();
  return Object.hasOwn(PAGES, page) ? page : "find";
}

/** The next page may be long in coming, and the last person's must not stay until then. */
function forgetCaller() {
  leave();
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
  // The address has "now" fixed as a number, which must not come into a field.
  const pinned = main.querySelector(".pin") ? ["at", "from", "to"] : [];
  drafts = [...main.querySelectorAll("input"), ...main.querySelectorAll("textarea")]
    .filter((field) => field.value !== field.defaultValue || pinned.includes(field.id))
    .filter((field) => field.type !== "checkbox");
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
  if (event.key === "Escape") {
    document.getElementById("cancel")?.click();
  }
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
