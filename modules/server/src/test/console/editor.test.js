// A result belongs to the statement above it, a file to its page, and a plot to what the nodes did.
// No test here depends on how long anything takes: a slow call is one that is held, or never ends.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import {
  follow,
  page,
  press,
  saved,
  see,
  start,
  texts,
  transact,
  turn,
  varve,
  WINDOW,
} from "./driver.js";

/** @import { Request } from "playwright-core" */

const ENDLESS =
  "SELECT count(*) FROM generate_series(1, 99999) a, generate_series(1, 99999) b WHERE md5((a + b)::text) = ''";
const RESERVE = "[?c :claim/reserve ?r] [?c :claim/number ?n]";
/** Each language's page, with its total of the reserves of E-1 and E-2, and another statement. */
const LANGUAGES = [
  ["sql", "SELECT sum(reserve) FROM claim WHERE number IN ('E-1', 'E-2')", "SELECT 77"],
  [
    "query",
    `[:find (sum ?r) :with ?c :where [(ground ["E-1" "E-2"]) [?n ...]] ${RESERVE}]`,
    "[:find ?n :where [(ground 77) ?n]]",
  ],
];

/** @param {unknown[]} data */
const save = (...data) => transact({ data });
/** @param {string} name @param {string} q */
const address = (name, q) => `${start.origin}/#/${name}?q=${encodeURIComponent(q)}`;
/** @param {string} name @param {string} q */
const open = (name, q) => turn(() => page.goto(address(name, q)));
/** @param {string} name */
const chooseZone = (name) => turn(() => page.getByLabel("Dates and times in").selectOption(name));
const box = () => page.locator("#q");
/** @param {string} q */
const sends = (q) => (/** @type {Request} */ request) =>
  [request.postDataJSON()?.sql, request.postDataJSON()?.query].includes(q);

/** Keeps a statement from the peer until the returned function is called. @param {string} q */
async function hold(q) {
  let release = () => {};
  const held = new Promise((resolve) => {
    release = () => resolve(undefined);
  });
  await page.route(/console\/sql$|v1\/query$/, async (route) => {
    await (sends(q)(route.request()) && held);
    await route.continue();
  });
  return async () => {
    release();
    await page.unrouteAll({ behavior: "wait" });
  };
}

/** @param {string} q @param {() => Promise<unknown>} act */
const sent = (q, act) => Promise.all([page.waitForRequest(sends(q)), act()]);
/** @param {string} q @param {() => Promise<unknown>} act */
const hungUp = (q, act) => Promise.all([page.waitForEvent("requestfailed", sends(q)), act()]);

test("a result under another statement says so, also after a change of zone", async () => {
  await save(
    { "claim/number": "E-1", "claim/reserve": "7.00", "note/body": "north" },
    { "claim/number": "E-2", "claim/reserve": "950.00", "note/body": "north" },
  );
  await page.goto(start.href);
  await see("Latest transactions");
  for (const [name, total, other] of LANGUAGES) {
    const note = page.getByText("of an earlier statement");
    await open(name, total);
    assert.equal(await note.isVisible(), false);
    await box().fill(other);
    await chooseZone(name === "sql" ? "Asia/Tokyo" : "UTC");
    assert.deepEqual([await box().inputValue(), await texts("tbody td")], [other, ["957.00"]]);
    assert.equal(await note.isVisible(), true);
    await turn(() => press("Run"));
    assert.deepEqual([await note.isVisible(), await texts("tbody td")], [false, ["77"]]);
    await page.getByLabel("As of").fill("2024-05-20");
    assert.equal(await note.isVisible(), true);
    await turn(() => page.goBack());
    assert.deepEqual([await box().inputValue(), await texts("tbody td")], [total, ["957.00"]]);
  }
});

test("a change of zone leaves now as now", async () => {
  for (const [name, total] of LANGUAGES) {
    await open(name, total);
    await chooseZone(name === "sql" ? "Asia/Tokyo" : "Europe/London");
    await save({ "claim/number": "E-1", "claim/reserve": "8.00" });
    await turn(() => press("Run"));
    assert.deepEqual(await texts("tbody td"), ["958.00"]);
    await save({ "claim/number": "E-1", "claim/reserve": "7.00" });
  }
  await open("find", "E-1");
  await see("Link to this moment");
  await chooseZone("America/Chicago");
  assert.equal(await page.locator("#at").inputValue(), "");
});

test("a run keeps what is typed meanwhile, the caret, and the editor's shape", async () => {
  for (const [name, total, other] of LANGUAGES) {
    await open(name, total);
    await box().evaluate((one) => one.style.setProperty("height", "300px"));
    await page
      .locator("details")
      .evaluateAll((all) => all.map((one) => one.toggleAttribute("open", true)));
    const release = await hold(other);
    await box().fill(other);
    await sent(other, () => page.keyboard.press("Control+Enter"));
    assert.deepEqual(await texts("tbody td"), []);
    await page.keyboard.type(" a");
    await turn(release);
    await page.keyboard.type("b");
    assert.equal(await box().inputValue(), `${other} ab`);
    assert.equal(await page.getByText("of an earlier statement").isVisible(), true);
    assert.equal((await box().boundingBox())?.height, 300);
    assert.equal(await page.locator("details:not([open])").count(), 0);
  }
});

test("a run that the peer refuses from its first call keeps the editor", async () => {
  const json = { error: { code: "overloaded", message: "too busy" } };
  for (const [name, total, other] of LANGUAGES) {
    await open(name, total);
    await page.route("**/v1/schema?*", (route) => route.fulfill({ status: 429, json }), {
      times: 1,
    });
    await box().fill(other);
    await turn(() => press("Run"));
    assert.deepEqual([await box().inputValue(), await texts(".problem")], [other, ["too busy"]]);
  }
});

test("a statement ends when it is cancelled, run again or left", async () => {
  await open("sql", "SELECT 1");
  await box().fill(ENDLESS);
  for (const cancel of [() => press("Cancel"), () => page.keyboard.press("Escape")]) {
    await sent(ENDLESS, () => press("Run"));
    await hungUp(ENDLESS, cancel);
    await see("Cancelled.");
  }
  await sent(ENDLESS, () => press("Run"));
  for (let run = 0; run < 6; run++) {
    await sent(ENDLESS, () => hungUp(ENDLESS, () => press("Run")));
  }
  await sent(ENDLESS, () => page.reload());
  await see("Running…");
  await see("Sign out");
  assert.equal(await box().inputValue(), ENDLESS);
  await hungUp(ENDLESS, () => follow("Find"));
  await see("Latest transactions");
});

test("a file says that it has numbers as text, or another time than its page", async () => {
  for (const [q, note] of [
    ["SELECT 10 / 3.0", /saved as text/],
    ["SELECT now()", /differs from this page/],
    ["SELECT * FROM generate_series(1, 6000)", /^$/],
  ]) {
    await open("sql", String(q));
    await saved("All rows as CSV");
    assert.match((await texts(".save p")).join(), new RegExp(note));
  }
  await open(
    "query",
    "[:find ?r ?i (pull ?c [*]) :where [?c :claim/reserve ?r ?t] [?t :db/txInstant ?i]]",
  );
  await saved("All rows as CSV");
  assert.deepEqual(await texts(".save p"), []);
});

test("a statement that cannot be read gets the place of its fault, or is called empty", async () => {
  await open("sql", "SELECT number,\n  reserve,\nFROM claim WHERE _id IN (SELECT _id FROM note)");
  assert.match((await texts(".problem")).join(), /near "from", after "number , reserve ,"/);
  await open("sql", "-- only a comment");
  assert.match((await texts(".problem")).join(), /there is no query/);
});

test("a wide answer breaks no value, and scrolls within the window", async () => {
  const columns = Array.from({ length: 20 }, (_, i) => `'B-00000' AS c${i}`);
  await open("sql", `SELECT ${columns} FROM generate_series(1, 100)`);
  const [cell, sheet] = await Promise.all(
    ["td bdi", ".sheet"].map((part) => page.locator(part).first().boundingBox()),
  );
  assert.ok(cell && cell.height < 30, "a value takes two lines");
  assert.ok(sheet && sheet.height < WINDOW.height, "the scroll bar is out of reach");
});

/** On busy cores a survey may miss a node. @returns {Promise<{db: string, nodes: any[]}>} */
async function wholeSurvey() {
  const headers = { Authorization: `Bearer ${start.hash.replace("#token=", "")}` };
  const survey = await (await fetch(new URL("/v1/cluster", start), { headers })).text();
  const isWhole = survey.includes('"active":true') && !survey.includes('"up":false');
  return isWhole ? JSON.parse(survey) : setTimeout(500).then(wholeSurvey);
}

test("steady traffic is plotted flat however late a survey is, and no wait gets a false bound", async () => {
  await turn(() => follow("Find"));
  const { db, nodes } = await wholeSurvey();
  let surveys = 0;
  await page.route("**/v1/cluster", async (route) => {
    // A silent node holds a survey up after the others have counted, and a frozen one before.
    const nth = ++surveys;
    await setTimeout(nth === 3 ? 1000 : 0);
    const tenths = Math.round(performance.now() / 100);
    await setTimeout(nth === 2 ? 1000 : 0);
    const counted = nodes.map((node) => ({
      ...node,
      t: tenths,
      uptimeMs: node.uptimeMs && tenths * 100,
      readsByWait: node.readsByWait?.fill(0).with(-1, 5 * tenths),
    }));
    await route.fulfill({ json: { db, nodes: counted } });
  });
  await follow("Cluster");
  const peers = nodes.filter((node) => node.readsByWait).length;
  const drawn = await page.waitForFunction(() => {
    const lines = [...document.querySelectorAll("figure path")].map((one) => one.getAttribute("d"));
    const figures = [...document.querySelectorAll("figure strong")].map((one) => one.textContent);
    return /(h0.*){4}/.test(lines[0] ?? "") && !figures.includes("–") && { lines, figures };
  });
  const { lines, figures } = Object(await drawn.jsonValue());
  await page.unrouteAll({ behavior: "wait" });
  for (const line of [lines[0], lines[2]]) {
    assert.equal(new Set(line.match(/ [\d.]+h/g)).size, 1, line);
  }
  assert.deepEqual(figures.slice(0, 3), [String(50 * peers), "over 8,192", "10"]);
});

test("the cluster page recovers from a first call that failed, and fits the window", async () => {
  await turn(() => follow("Find"));
  const json = { error: { code: "overloaded", message: "too busy" } };
  await page.route("**/v1/cluster", (route) => route.fulfill({ status: 429, json }));
  await follow("Cluster");
  await see("too busy");
  await page.unrouteAll({ behavior: "wait" });
  await see("nodes answer");
  const tops = () => [...document.querySelectorAll("figure")].map((one) => one.offsetTop);
  await page.setViewportSize({ width: 1280, height: 800 });
  assert.equal(new Set(await page.evaluate(tops)).size, 1);
  await page.setViewportSize({ width: 360, height: 800 });
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 360);
  await page.setViewportSize(WINDOW);
});

test("a file of totals says that it differs from its page, whether rights shrank or grew", async () => {
  varve("rights", "enable");
  await save([
    "db/setPolicy",
    [{ group: "north", read: ["claim/*"], where: ["note/body", "north"] }],
  ]);
  const [token] =
    /varve_\S+/.exec(varve("token", "add", "nia", "--role", "read", "--group", "north")) ?? [];
  await turn(() => page.goto(`${start.origin}/#token=${token}`));
  for (const [name, total] of LANGUAGES) {
    for (const [shown, region] of [
      ["957.00", "south"],
      ["7.00", "north"],
    ]) {
      await open(name, total);
      await saved("All rows as CSV");
      assert.deepEqual([await texts("tbody td"), await texts(".save p")], [[shown], []]);
      await save({ "claim/number": "E-2", "note/body": region });
      await saved("All rows as CSV");
      assert.match((await texts(".save p")).join(), /differs from this page/);
    }
  }
});

test("the cluster page says after a reload that a policy applies", async () => {
  await turn(() => follow("Cluster"));
  await page.reload();
  await see("A policy applies");
});
