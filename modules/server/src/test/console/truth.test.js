// What the console says must be true of its caller, of its moment and of what it searched.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import {
  dir,
  follow,
  home,
  list,
  page,
  press,
  restore,
  saved,
  see,
  start,
  texts,
  transact,
  turn,
  varve,
} from "./driver.js";

const CARD = "Paid by card 4111";

/** @param {string} ident @param {string} type @param {object} more */
function attribute(ident, type, more = {}) {
  return { "db/ident": ident, "db/valueType": type, "db/cardinality": "one", ...more };
}

/** @param {unknown[]} data */
const save = (...data) => transact({ data });
/** @param {string} fragment */
const open = (fragment) => turn(() => page.goto(`${start.origin}/#${fragment}`));
/** @param {string} button */
const file = async (button) => readFileSync(await saved(button), "utf8");
const shown = () => page.locator("main").innerText();
/** @param {string} name */
const chooseZone = (name) => turn(() => page.getByLabel("Dates and times in").selectOption(name));

/** @param {string} name @param {string} group */
function addToken(name, group) {
  return (
    /varve_\S+/.exec(varve("token", "add", name, "--role", "read", "--group", group))?.[0] ?? ""
  );
}

test("a change of zone on a later page shows the rows of the new moment", async () => {
  await page.goto(start.href);
  await see("Latest transactions");
  await chooseZone("UTC");
  const numbers = Array.from({ length: 150 }, (_, i) => `Z-${1000 + i}`);
  const { instant } = await save(...numbers.map((number) => ({ "claim/number": number })));
  await save(...numbers.slice(2).map((number) => ["db/retractEntity", ["claim/number", number]]));
  await list("claim/number", "starts with", "Z-", instant.replace("Z", ""));
  await turn(() => follow("Next page"));
  await see("Rows 101 to 150");
  const second = page.url();
  await chooseZone("America/New_York");
  assert.deepEqual(await texts("tbody td:first-child"), ["Z-1000", "Z-1001"]);

  await turn(() => page.goto(second.replace("zone=UTC", "zone=America/Chicago")));
  assert.deepEqual(await texts("tbody tr"), []);
  await turn(() => follow("First page"));
  assert.deepEqual(await texts("tbody td:first-child"), ["Z-1000", "Z-1001"]);
});

test("a record's history follows a withholding and a release", async () => {
  varve("rights", "enable");
  await save([
    "db/setPolicy",
    [
      { group: "auditors", read: ["*"] },
      { group: "adjusters", read: ["claim/*"] },
      { group: "privacy", read: ["*"], withheld: true },
    ],
  ]);
  const notes = [{ "db/id": "note", "note/body": CARD }];
  const { t, tempids } = await save({ "db/id": "c", "claim/number": "W-1", "claim/notes": notes });
  await open(`token=${addToken("abe", "auditors")}`);
  await open(`/timeline?e=${tempids.c}`);
  assert.match(await shown(), /3 changes in/);
  await save(["db/withhold", tempids.note, "note/body", t]);
  assert.doesNotMatch(await file("History as CSV"), /card/);
  await see("so the file has less");
  await turn(() => press("Show"));
  assert.match(await shown(), /2 changes in/);
  await save(["db/release", tempids.note, "note/body", t]);
  await turn(() => press("Show"));
  assert.match(await file("History as CSV"), /card/);
});

test("the next person on a tab gets nothing of the last one's", async () => {
  const { t, tempids } = await save({ "db/id": "c", "claim/number": "W-2", "note/body": CARD });
  await save(["db/withhold", tempids.c, "note/body", t]);
  const adjuster = addToken("ann", "adjusters");
  await open(`token=${addToken("pia", "privacy")}`);
  await open(`/timeline?e=${tempids.c}`);
  assert.match(await file("History as CSV"), /card/);

  const whileLoading = await page.evaluate((token) => {
    location.hash = `token=${token}`;
    return new Promise((resolve) => {
      addEventListener("hashchange", () => resolve(document.title + document.body.textContent));
    });
  }, adjuster);
  await see("Latest transactions");
  await open(`/timeline?e=${tempids.c}`);
  assert.doesNotMatch(await file("History as CSV"), /card/);
  assert.match(await shown(), /1 change in/);
  assert.doesNotMatch(whileLoading, /card|W-2/);
});

/** @param {string} q */
const search = (q) => open(`/find?${new URLSearchParams({ q })}`);

test("Find gives a name whatever its capitals", async () => {
  await open(`token=${readFileSync(join(dir, "token"), "utf8").trim()}`);
  await chooseZone("UTC");
  const names = {
    mcdonald: ["MCDONALD LTD", "McDonald Farms"],
    "axa motor": ["AXA Motor"],
    "bank of ireland": ["Bank of Ireland"],
    "DE VRIES": ["de Vries BV"],
    "macy's stores": ["Macy's Stores"],
    izmir: ["İzmir Sigorta"],
    STRASSE: ["Straßeneck"],
  };
  await save(...Object.values(names).flatMap((all) => all.map((name) => ({ "party/name": name }))));
  for (const [typed, expected] of Object.entries(names)) {
    await search(typed);
    assert.deepEqual(await texts(".links a"), expected);
  }
});

test("an exact match hides no record that starts with the text", async () => {
  const { tempids } = await save({ "db/id": "a", "claim/number": "ACME" });
  await save({ "party/name": "Acme Haulage" }, { "claim/number": `${tempids.a}01` });
  await search(String(tempids.a));
  assert.deepEqual(await texts("tbody td:nth-child(2)"), ["ACME", `${tempids.a}01`]);
  await search("ACME");
  await page.getByRole("heading", { name: "ACME" }).waitFor();
  await see("Acme Haulage");
  await turn(() => follow("See other matches"));
  assert.deepEqual((await texts(".links a")).sort(), ["ACME", "Acme Haulage"]);
});

test("a built-in attribute has a timeline", async () => {
  await open("/timeline?e=10");
  assert.deepEqual(await texts(".problem"), []);
  assert.ok((await texts("ins")).includes("db/doc"));
});

test("Find looks in indexes of any type, and says what it left out", async () => {
  const values = { bigdec: "1200.50", date: "2024-01-02", boolean: true };
  for (const [type, value] of Object.entries(values)) {
    await save(attribute(`cover/${type}`, type, { "db/index": true }));
    await save({ "claim/number": `I-${type}`, [`cover/${type}`]: value });
    await search(String(value));
    assert.deepEqual(await texts(".links a"), [`I-${type}`]);
  }
  await search("open");
  assert.match(await shown(), /now unique.*not for former values.*status\/open/);
  await list("claim/status", "is", "open");
  assert.match(await shown(), /typed whole, as in status\/open/);
});

test("an adjuster lists the claims of a party that is hidden from them", async () => {
  const party = { "db/id": "p", "party/name": "Hidden desk" };
  const { tempids } = await save(party, { "claim/number": "H-1", "claim/adjuster": "p" });
  await open(`token=${addToken("al", "adjusters")}`);
  assert.deepEqual(await list("claim/adjuster", "is", String(tempids.p)), ["H-1"]);
  await turn(() => follow(`#${tempids.p}`));
  assert.deepEqual(await texts("tbody td:first-child"), ["H-1"]);
  await list("claim/adjuster", "is", "Hidden desk");
  assert.match(await shown(), /No record that you may see has had/);
});

test("a part whose facts are all withheld counts as a difference", async () => {
  await open(`token=${addToken("amy", "auditors")}`);
  const { c } = (await save({ "db/id": "c", "claim/number": "D-1" })).tempids;
  const notes = [{ "db/id": "note", "note/body": CARD }];
  const { t, tempids } = await save({ "db/id": c, "claim/notes": notes });
  await save(["db/withhold", tempids.note, "note/body", t]);
  await open(`/compare?e=${c}`);
  assert.match(await shown(), /1 difference,/);
});

test("a printed list says that it is a part", async () => {
  await save(...Array.from({ length: 101 }, (_, i) => ({ "claim/number": `P-${i}` })));
  await list("claim/number", "starts with", "P-");
  await page.emulateMedia({ media: "print" });
  const printed = await shown();
  const brand = await page.locator(".brand").evaluate((name) => getComputedStyle(name).color);
  await page.emulateMedia({ media: null });
  assert.match(printed, /Rows 1 to 100, and more follow/);
  assert.notEqual(brand, "rgb(255, 255, 255)");
});

test("a list and its CSV name every owner of a shared part", async () => {
  await save(
    { "claim/number": "S-1", "claim/notes": [{ "db/id": "note", "note/body": "Shared" }] },
    { "claim/number": "S-2", "claim/notes": ["note"] },
  );
  await list("note/body", "is", "Shared");
  assert.deepEqual((await texts("tbody td:nth-child(2) a")).sort(), ["S-1", "S-2"]);
  assert.deepEqual((await file("All rows as CSV")).match(/S-\d/g)?.sort(), ["S-1", "S-2"]);
});

test("a comparison has one name for a renamed attribute", async () => {
  await save(attribute("fee/amount", "long"));
  const payments = ["left", "kept"].map((id) => ({ "db/id": id, "fee/amount": 1 }));
  const { tempids } = await save({ "db/id": "c", "claim/payments": payments });
  await save(["db/add", ":fee/amount", "db/ident", "fee/sum"]);
  await save(
    ["db/retract", tempids.c, "claim/payments", tempids.left],
    ["db/add", tempids.kept, "fee/sum", 2],
  );
  await open(`/compare?e=${tempids.c}`);
  assert.deepEqual(await texts("tbody th.depth-1"), ["fee/sum", "fee/sum"]);
});

test("the instants in a tuple are in the zone, and a text like one stays text", async () => {
  const instant = "2024-03-31T23:30:00.000Z";
  await save(attribute("cover/start", "tuple", { "db/tupleTypes": ["instant", "string"] }));
  await save({ "claim/number": "U-1", "cover/start": [instant, instant] });
  await chooseZone("Pacific/Kiritimati");
  await list("cover/start", "has any value", "");
  assert.ok((await file("All rows as CSV")).includes(`T13:30:00.000+14:00"",""${instant}`));
  await turn(() => follow("U-1"));
  assert.deepEqual(await texts("ins"), ["U-1", `["2024-04-01 13:30:00","${instant}"]`]);
  assert.ok((await file("History as CSV")).includes(`T13:30:00.000+14:00"",""${instant}`));
});

test("the first and the last day can be listed in any zone", async () => {
  for (const [zone, day] of [
    ["America/New_York", "9999-12-31"],
    ["Asia/Tokyo", "0000-01-01"],
  ]) {
    await save({ "claim/number": day, "claim/lossDate": `${day}T12:00:00Z` });
    await chooseZone(zone);
    assert.deepEqual(await list("claim/lossDate", "is", day), [day]);
  }
});

test("Find takes a value's other spellings, and shows no Datalog", async () => {
  const types = { flag: "boolean", sum: "bigdec", day: "date", kind: "keyword" };
  await save(
    ...Object.entries(types).map(([name, type]) => ({
      "db/ident": `odd/${name}`,
      "db/valueType": `db.type/${type}`,
      "db/cardinality": "db.cardinality/one",
      "db/index": true,
    })),
  );
  await save({
    "claim/number": "O-1",
    "odd/flag": true,
    "odd/sum": "7300.25",
    "odd/day": "2024-03-01",
    "odd/kind": "kind/underReview",
  });
  for (const typed of ["TRUE", "7,300.25", "2024-3-1", "kind/underreview"]) {
    await search(typed);
    assert.ok((await texts(".links a")).includes("O-1"), typed);
  }
  await list("note/body", "has the words", "-35");
  assert.match((await texts(".problem")).join(), /^the search "-35" [^[?]+ as text$/);
});

test("a value that does not fit gets an example, and no Datalog", async () => {
  await list("claim/reserve", "is", "1,200");
  assert.deepEqual(await texts(".problem"), [
    '"1,200" is no bigdec, as claim/reserve needs. Type one such as 1200.50.',
  ]);
});

test("a time that clocks showed twice lists records by the time that is shown for them", async () => {
  await save(attribute("storm/at", "instant"));
  const times = ["00:59-04", "01:20-04", "01:45-04", "01:20-05", "01:45-05", "02:00-05"];
  await save(
    ...times.map((time, i) => ({
      "claim/number": `N${i}`,
      "storm/at": `2024-11-03T${time.replace("-", ":00.25-")}:00`,
    })),
  );
  await chooseZone("America/New_York");
  for (const [condition, time, expected] of [
    ["is", "01:00", ""],
    ["is", "01:45", "N2,N4"],
    ["is", "01:20:00.25", "N1,N3"],
    ["is", "", "N0,N1,N2,N3,N4,N5"],
    ["is at least", "01:45", "N2,N4,N5"],
    ["is at most", "01:20:00", "N0,N1,N3"],
  ]) {
    const found = await list("storm/at", condition, `2024-11-03 ${time}`);
    assert.deepEqual(
      [found.join(), await texts(".problem")],
      [expected, []],
      `${condition} ${time}`,
    );
  }
});

test("no wrong clock makes a past moment now, and the browser's plays no part", async () => {
  await save(attribute("clock/reading", "long"));
  const { instant, tempids } = await save({ "db/id": "c", "clock/reading": 100 });
  await save(["db/add", tempids.c, "clock/reading", 777]);
  const soon = new Date(Date.now() + 86_400_000).toISOString();
  for (const year of ["2001", "2999"]) {
    const tab = await page.context().browser()?.newPage();
    assert.ok(tab);
    await tab.clock.setFixedTime(year);
    await tab.route("**/v1/**", async (route) => {
      const response = await route.fetch();
      await route.fulfill({ response, headers: { date: new Date("2001").toUTCString() } });
    });
    await tab.goto(`${start.origin}/#token=${readFileSync(join(dir, "token"), "utf8").trim()}`);
    await tab.getByText("Latest transactions").waitFor();
    const q = "[:find ?r :where [_ :clock/reading ?r]]";
    for (const [at, expected] of [
      [instant, "100"],
      [soon, "777"],
    ]) {
      await tab.goto(`${start.origin}/#/query?${new URLSearchParams({ q, at })}`);
      await tab.getByRole("cell", { name: expected, exact: true }).waitFor();
    }
    await tab.goto(`${start.origin}/#/reads?before=9999-12-30`);
    await tab.getByRole("heading", { level: 1, name: /read/i }).waitFor();
    assert.deepEqual(await tab.locator(".problem").allTextContents(), []);
    await tab.close();
  }
});

test("after a restore, an old link gives its old answer or is refused", {
  timeout: 180_000,
}, async () => {
  const { db, t: kept, tempids } = await save({ "db/id": "c", "clock/reading": 1 });
  varve("backup", "--to", join(home, "backup"));
  await restore(join(home, "backup"));
  await see("Latest transactions");
  const later = await transact({
    db: JSON.parse(varve("status", "--json")).db,
    data: [["db/add", tempids.c, "clock/reading", 2], { "db/id": "n", "claim/number": "R-1" }],
  });
  /** @param {string} name @param {Record<string, string>} params */
  const openOld = (name, params) =>
    open(`/${name}?${new URLSearchParams({ at: kept, db, ...params })}`);
  const run = () => turn(() => page.getByRole("button", { name: "Run" }).click());
  /** @param {string} moment */
  const runAt = async (moment) => {
    await page.getByLabel("As of").fill(moment);
    await run();
  };
  const q = `[:find ?r :in $ $then :where [$then ${tempids.c} :clock/reading ?r]]`;
  for (const named of [db, ""]) {
    const link = (/** @type {number} */ t) =>
      `/query?${new URLSearchParams({ q, args: `{"asOf": ${t}}`, at: kept })}${named && `&db=${named}`}`;
    await open(link(kept));
    assert.deepEqual(await texts("td"), ["1"]);
    await open(link(later.t));
    assert.match(await shown(), /from before a restore/);
    await run();
    assert.match(await shown(), /from before a restore/);
    await runAt("now");
    assert.match(await shown(), /from before a restore/);
    await runAt("05/06/2024");
    assert.doesNotMatch(await shown(), /from before a restore/);
    await runAt("now");
    assert.match(await shown(), /from before a restore/);
    await page.getByLabel("Datalog").fill('[:find ?n :where [_ :claim/number ?n] [(= ?n "R-1")]]');
    await page.getByLabel("Arguments").fill("");
    await run();
    assert.deepEqual(await texts("td"), ["R-1"]);
  }
  const byId = `[:find ?n :where [${later.tempids.n} :claim/number ?n]]`;
  await openOld("query", { q: byId, at: later.t });
  await runAt(`t${kept}`);
  assert.deepEqual(await texts(".problem"), []);
  await runAt("now");
  assert.match(await shown(), /from before a restore/);

  await openOld("query", { q: "[:find ?n :where [_ :claim/number ?n]]", at: `T${later.t}` });
  await run();
  assert.match(await shown(), /from before a restore/);

  await openOld("query", { q: byId, at: later.t, db: crypto.randomUUID() });
  await run();
  assert.match(await shown(), /the request is for database/);

  await openOld("query", { q, args: `{"asOf": ${kept}}` });
  await runAt("now");
  assert.deepEqual([await texts("td"), await texts(".problem")], [["1"], []]);

  await open("/query");
  await page.getByLabel("Datalog").fill(byId.slice(0, -1));
  await run();
  assert.equal((await texts(".problem")).length, 1);
  await page.getByLabel("Datalog").fill(byId);
  await run();
  assert.deepEqual(await texts("td"), ["R-1"]);

  await openOld("timeline", { e: later.tempids.n });
  assert.match(await shown(), /from before a restore/);
  for (const name of ["timeline", "referrers", "compare"]) {
    await openOld(name, { e: tempids.c, to: kept });
    assert.deepEqual(await texts(".problem"), []);
  }
  await openOld("compare", { e: tempids.c, from: later.t, to: kept });
  await page.getByLabel("Later").fill("now");
  await turn(() => press("Compare"));
  assert.match(await shown(), /from before a restore/);
  await openOld("find", { q: later.tempids.n });
  await see("from before a restore");

  await list("claim/number", "starts with", "P-", `t${kept}`);
  await turn(() => page.goto(page.url().replace(later.db, db)));
  await turn(() => follow("Next page"));
  assert.deepEqual(await texts("tbody td:first-child"), ["P-99"]);
});
