// Drives Chromium against the demo's cluster, and leaves screenshots in target/screenshots.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import {
  dir,
  find,
  follow,
  home,
  list,
  page,
  post,
  press,
  restore,
  saved,
  see,
  shoot,
  start,
  texts,
  transact,
  turn,
  VARVE,
  varve,
  WINDOW,
} from "./driver.js";

const MARKUP = '<img src=x onerror="document.title=1"><b>bold</b>';
const FORMULA = '=HYPERLINK("x")';
const LONG = "9223372036854775807";
const DECIMAL = "-12345678901234567890.10";

test("a wrong token is refused, and the demo's link signs in", async () => {
  await page.goto(start.origin);
  await page.getByLabel("Token").fill("wrong");
  await press("Sign in");
  await see("the token is unknown or has been revoked");
  await shoot("sign-in");
  await page.goto(start.href);
  await see("Repairs paid in full");
  assert.doesNotMatch(page.url(), /token/);
  await shoot("find");
});

test("the start of a name or a number finds records, and so does a status", async () => {
  for (const [typed, where, records] of /** @type {const} */ ([
    ["Motor", "party/name starts with Motor", ["Motor desk"]],
    ["motor desk", "party/name starts with Motor desk", ["Motor desk"]],
    ["status/open", "claim/status is status/open", ["C-1002"]],
    ["c-", "claim/number starts with C-", ["C-1001", "C-1002"]],
  ])) {
    await find(typed);
    await see(where);
    assert.deepEqual(await texts(".links a"), records);
  }
  await shoot("find-by-start");
  await follow("List all");
  await see("2 rows");
  assert.deepEqual(await texts("tbody td:first-child"), ["C-1001", "C-1002"]);
});

test("a list has the records that met a condition on a date", async () => {
  const both = ["C-1001", "C-1002"];
  assert.deepEqual(await list("claim/status", "is", "status/open", "2024-06-01"), both);
  await shoot("list");
  assert.deepEqual(await list("claim/status", "is", ":status/open"), ["C-1002"]);
  assert.deepEqual(await list("claim/adjuster", "is", "Property desk", "2024-05-20"), ["C-1001"]);
  assert.deepEqual(await list("claim/adjuster", "is", "Property desk"), []);
  await see("No record matched");
  assert.deepEqual(await list("claim/reserve", "is", "650"), ["C-1002"]);
  assert.deepEqual(await texts("tbody td:last-child"), ["650.00"]);
  assert.deepEqual(await list("claim/reserve", "is at least", "650.01", "t4"), ["C-1001"]);
  assert.deepEqual(await list("claim/lossDate", "is", "2024-05-16"), ["C-1002"]);
  assert.deepEqual(await list("claim/lossDate", "is at most", "2024-05-16"), both);
  assert.deepEqual(await list("claim/lossDate", "is at least", "2024-05-13"), both);
  await list("note/body", "contains, in any case", "HAIL");
  assert.deepEqual(await texts("tbody td:nth-child(2)"), ["C-1001"]);
});

test("a list that cannot be made says why", async () => {
  for (const [attribute, condition, value, at, answer] of [
    ["claim/reserve", "starts with", "6", "", 'is of type bigdec. Choose one of "is"'],
    ["claim/reserve", "is", "12,50", "", '"12,50"'],
    ["claim/lossDate", "is", "16/05/2024", "", "is not a date"],
    ["claim/adjuster", "is", "Nobody", "", 'No record has had "Nobody"'],
    ["db/index", "is", "yes", "", '"yes" is no boolean'],
    ["claim/number", "is", "", "", "Type a value"],
    ["claim/number", "has any value", "", "2020-01-01", "did not exist yet"],
  ]) {
    await list(attribute, condition, value, at);
    const [said] = await texts(".problem, .notice");
    assert.ok(said.includes(answer), said);
  }
});

test("a part leads to its claim, and a party to what referred to it on a date", async () => {
  const [payment] = await list("payment/amount", "has any value", "");
  await follow(payment);
  await page.locator(".parent").waitFor();
  assert.deepEqual(await texts(".parent"), ["Part of C-1001"]);
  await shoot("part");
  await find("Property desk");
  await follow("What refers to it");
  await see("No record matched");
  await page.getByLabel("Referring on").fill("2024-05-20");
  await press("Show");
  await see("1 row");
  assert.deepEqual(await texts("tbody td"), ["C-1001", "claim/adjuster", "Property desk"]);
  await shoot("referrers");
  assert.match(
    readFileSync(await saved("All rows as CSV"), "utf8"),
    /\r\n"C-1001",,"claim\/adjuster","Property desk",\d+,,\d+\r\n$/,
  );
  await follow("C-1001");
  await see("After transaction 3");
});

test("the timeline steps through a claim and its parts", async () => {
  await find(" C-1001 ");
  await see("Now · after transaction 5");
  assert.deepEqual(await texts(".step .reason"), [
    "Repairs paid in full",
    "Inspection found water damage",
    "First notice of loss",
  ]);
  await page.keyboard.press("ArrowLeft");
  await see("After transaction 4");
  assert.deepEqual(await texts("del"), ["4000.00", "Property desk"]);
  assert.deepEqual(
    (await texts("ins")).filter((text) => !text.startsWith("#")),
    ["18500.00", "Large loss desk", "Rain came through the skylight into two ceilings."],
  );
  assert.deepEqual(await texts("tr:has-text('claim/status') .cause"), [
    "2024-05-14 09:12:00 intake via peer-1/admin",
  ]);
  await shoot("timeline");
  await page.emulateMedia({ colorScheme: "dark" });
  await page.setViewportSize({ width: 720, height: 800 });
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 720);
  await shoot("timeline-narrow-dark");
  await page.emulateMedia({ colorScheme: "light" });
  await page.setViewportSize(WINDOW);
});

test("a date means the end of that day in the zone on screen", async () => {
  // The inspection was recorded at 15:30 UTC on the 28th, which is the 29th in Tokyo.
  await page.getByLabel("As it stood on").fill("2024-05-28");
  await press("Show");
  await see("End of 2024-05-28 in Europe/London · after transaction 4");
  await page.getByLabel("Dates and times in").selectOption("Asia/Tokyo");
  await see("End of 2024-05-28 in Asia/Tokyo · after transaction 3");
  assert.deepEqual(await texts("tr:has-text('claim/reserve') ins"), ["4000.00"]);
  await page.getByLabel("Dates and times in").selectOption("Europe/London");
  await see("in Europe/London");
  for (const [typed, answer] of [
    ["2020-01-01", "Nothing had been recorded yet"],
    ["28/05/2024", "Type the year, the month and the day: 2024-05-28."],
    ["05/06/2024", "2024-06-05 or 2024-05-06"],
    ["t2024", "For a date, type"],
    ["9999-01-01", "may yet change"],
  ]) {
    await page.getByLabel("As it stood on").fill(typed);
    await press("Show");
    await see(answer);
  }
});

test("two dates stand side by side, and their differences export", async () => {
  await follow("Compare two dates");
  await page.getByLabel("Earlier").fill("2024-05-20");
  await page.getByLabel("Later").fill("2024-12-31");
  await press("Compare");
  await see("End of 2024-12-31");
  await see("6 differences, after 2 transactions in between");
  assert.deepEqual(await texts("tr:has-text('claim/reserve') td"), [
    "4000.00",
    "0.00",
    "2024-07-09 11:00:00 large-loss-desk via peer-1/adminRepairs paid in full",
  ]);
  await shoot("compare");
  await page.getByLabel("Only differences").check();
  await page.getByText("claim/lossDate").waitFor({ state: "detached" });
  assert.match(
    readFileSync(await saved("Differences as CSV"), "utf8"),
    /^4,"2024-05-28T16:30:00.000\+01:00","C-1001","claim\/reserve",4000.00,"retracted","peer-1\/admin","property-desk",/m,
  );
  assert.match(
    readFileSync(await saved("History as CSV"), "utf8"),
    /"C-1001","claim\/adjuster","Large loss desk","added",.*,\d+,\d+\r$/m,
  );
});

test("the history with proofs checks offline", async () => {
  const key = join(dir, "credentials", "checkpoint.pub");
  const args = ["check", await saved("History with proofs"), "--key", key];
  assert.match(execFileSync(VARVE, args, { encoding: "utf8" }), /Inspection found water damage/);
});

test("a query runs at a date and leads to its records", async () => {
  await follow("Query");
  await page.getByLabel("Datalog").fill(`[:find ?number ?reserve ?desk
 :in $ ?least
 :where [?c :claim/number ?number] [?c :claim/reserve ?reserve] [(>= ?reserve ?least)]
        [?c :claim/adjuster ?a] [?a :party/name ?desk]]`);
  await page.getByLabel("Arguments").fill("650.00");
  await page.getByLabel("As of").fill("2024-06-30");
  await press("Run");
  await see("2 rows");
  await shoot("query");
  assert.equal(
    readFileSync(await saved("All rows as CSV"), "utf8"),
    '\uFEFF"?number","?reserve","?desk"\r\n"C-1001",18500.00,"Large loss desk"\r\n"C-1002",650.00,"Motor desk"\r\n',
  );
  await follow("C-1002");
  await see("A stone cracked the windscreen.");
});

test("SQL runs at a moment, lists its tables, and is saved as CSV", async () => {
  await turn(() => follow("SQL"));
  assert.equal((await texts("summary"))[0], "claim");
  await turn(() => press("Run"));
  await see("2 rows");
  await page.locator("#q").fill(`SELECT number, reserve, NULL AS nothing, reserve > 999 AS large,
  '=1' AS text, timestamptz '2024-05-20 12:00Z' AS noon
FROM claim ORDER BY 1 LIMIT 1;`);
  await page.getByLabel("As of").fill("2024-05-20");
  await turn(() => press("Run"));
  const row = ["C-1001", "4000.00", "", "t", "=1", "2024-05-20 13:00:00+01"];
  assert.deepEqual(await texts("tbody td"), row);
  await shoot("sql");
  assert.equal(
    readFileSync(await saved("All rows as CSV"), "utf8").split("\r\n")[1],
    `"C-1001",4000.00,,true,"'=1","2024-05-20 13:00:00+01"`,
  );
  for (const [sql, answer] of [
    ["SELECT * FROM generate_series(1, 6000)", "The first 5,000 rows"],
    ["DELETE FROM claim", "only reads"],
    ["SET varve.as_of = 1; SELECT 1", "give one query"],
  ]) {
    await page.locator("#q").fill(sql);
    await turn(() => press("Run"));
    assert.match((await texts(".problem, .stepper h2")).join(), new RegExp(answer));
  }
});

test("a query shows names and dates in the zone, and its draft outlives a change of zone", async () => {
  await follow("Query");
  await see("Attributes");
  await page.getByLabel("Datalog").fill(`[:find ?c ?a ?when :where [?c :claim/number "C-1001"]
 [?c :claim/adjuster ?a ?tx] [?tx :db/txInstant ?when]]`);
  await page.getByLabel("Dates and times in").selectOption("Asia/Tokyo");
  await page.locator("a[href*='Tokyo']").first().waitFor();
  assert.deepEqual(await texts("tbody tr"), []);
  await press("Run");
  await see("1 row");
  assert.deepEqual(await texts("tbody td"), ["C-1001", "Large loss desk", "2024-05-29 00:30:00"]);
  assert.match(
    readFileSync(await saved("All rows as CSV"), "utf8"),
    /"\?c id","\?a id"\r\n"C-1001","Large loss desk","2024-05-29T00:30:00.000\+09:00",\d+,\d+\r\n$/,
  );
  await page.getByLabel("Dates and times in").selectOption("Europe/London");
  await see("2024-05-28 16:30:00");
});

test("a pull names its refs, and a wide answer breaks no word", async () => {
  await follow("Query");
  await see("Attributes");
  await page.getByLabel("Datalog").fill(`[:find ?s (pull ?c [*])
 :where [?c :claim/number "C-1001"] [?c :claim/status ?s]]`);
  await press("Run");
  await see('"claim/adjuster":{"party/name":"Large loss desk","db/id":');
  await shoot("pull");
  assert.match(readFileSync(await saved("All rows as CSV"), "utf8"), /Large loss desk/);
  const status = await page.getByText("status/closed", { exact: true }).boundingBox();
  assert.ok(status && status.height < 30, "the status takes more than one line");
});

test("a long answer's CSV is whole, and takes one run of its query", async () => {
  await page.getByLabel("Datalog").fill("[:find [?n ...] :where [(range 25000) [?n ...]]]");
  await press("Run");
  await see("The first 5,000 rows");
  let runs = 0;
  page.on("request", (request) => {
    runs += request.postData()?.includes("range 25000") ? 1 : 0;
  });
  const lines = readFileSync(await saved("All rows as CSV"), "utf8")
    .trimEnd()
    .split("\r\n");
  assert.deepEqual([lines.length, lines.at(-1), runs], [25_001, "24999", 1]);
});

test("the URL of now keeps its moment", async () => {
  await transact({ data: [{ "claim/number": "C-moving", "claim/reserve": "1.00" }] });
  await find("C-moving");
  await see("Link to this moment");
  const copied = page.url();
  await transact({ data: [{ "claim/number": "C-moving", "claim/reserve": "2.00" }] });
  await find("C-moving");
  await see("2.00");
  await page.goto(copied);
  await page.getByRole("heading", { name: /^After transaction/ }).waitFor();
  assert.deepEqual(await texts("ins"), ["C-moving", "1.00"]);
});

test("stored text stays text, and numbers stay exact", async () => {
  await transact({
    data: [
      {
        "db/ident": "claim/serial",
        "db/valueType": "long",
        "db/cardinality": "one",
        "db/unique": "value",
      },
    ],
  });
  await transact({
    user: MARKUP,
    reason: FORMULA,
    data: [
      {
        "claim/number": MARKUP,
        "claim/serial": LONG,
        "claim/reserve": DECIMAL,
        "claim/notes": [{ "note/body": FORMULA }],
      },
    ],
  });
  await find(LONG);
  await page.getByRole("heading", { name: MARKUP }).waitFor();
  assert.deepEqual(
    (await texts("ins")).filter((text) => !text.startsWith("#")),
    [MARKUP, DECIMAL, LONG, FORMULA],
  );
  assert.equal(await page.locator("main img").count(), 0);
  await shoot("text");
  const file = readFileSync(await saved("History as CSV"), "utf8");
  for (const cell of [`"'${LONG}"`, `"'${DECIMAL}"`, `"'=HYPERLINK(""x"")"`]) {
    assert.ok(file.includes(`,${cell},"added",`), cell);
  }
  assert.doesNotMatch(file, /,"?=/);
});

test("a retracted claim is still found", async () => {
  await transact({
    reason: "Entered twice",
    data: [["db/retractEntity", ["claim/number", "C-1002"]]],
  });
  await find("C-1002");
  await see("It left the entity with no facts.");
  assert.ok((await texts("del")).includes("A stone cracked the windscreen."));
  assert.deepEqual(await texts("h1"), ["C-1002"]);
  await find("C-9999");
  await see("No record has had");
});

test("a number that was given again leads to the record that had it at the moment", async () => {
  await transact({ data: [{ "claim/number": "C-1002", "claim/reserve": "77.00" }] });
  await find("C-1002");
  await see("77.00");
  assert.equal(await page.locator(".holders li").count(), 2);
  const byId = page.url();
  await page.getByLabel("As it stood on").fill("2024-06-30");
  await press("Show");
  await see("A stone cracked the windscreen.");
  await shoot("number-given-again");
  await page.goto(`${byId}&at=2024-06-30`);
  await see("This record did not exist yet.");
  await page.locator(".problem a").click();
  await see("A stone cracked the windscreen.");
});

test("the time shown for a change leads to that change", async () => {
  await transact({ data: [{ "claim/number": "C-timed", "claim/reserve": "1.00" }] });
  await find("C-timed");
  await see("1 transaction");
  const shown = String(await page.locator(".step time").textContent());
  // Until that second is over, the page says that the moment is still to come.
  await page.waitForTimeout(1000);
  await page.getByLabel("As it stood on").fill(shown);
  await press("Show");
  await see(`End of ${shown}`);
  assert.deepEqual(await texts("ins"), ["C-timed", "1.00"]);
});

test("the page and its CSV credit a moved part to whoever moved it", async () => {
  const [first, second] = ["M-1", "M-2"].map((number) => ["claim/number", number]);
  const notes = [{ "db/id": "note", "note/body": "0012345" }];
  const { tempids } = await transact({
    data: [{ "claim/number": "M-1", "claim/notes": notes }, { "claim/number": "M-2" }],
  });
  await transact({
    user: "frank",
    data: [
      ["db/retract", first, "claim/notes", tempids.note],
      ["db/add", second, "claim/notes", tempids.note],
    ],
  });
  await transact({ user: "gina", data: [["db/add", tempids.note, "note/body", "Changed"]] });
  await find("M-1");
  await follow("Compare two dates");
  await see("1 difference, after 1 transaction in between");
  assert.deepEqual(await texts("tr:has(del) .cause b"), ["frank", "frank"]);
  await shoot("moved");
  const lines = readFileSync(await saved("Differences as CSV"), "utf8")
    .trim()
    .split("\r\n");
  assert.deepEqual(
    lines.slice(1).map((line) => line.split(",").slice(3, 8).join()),
    [
      `"claim/notes",${tempids.note},"retracted","peer-1/admin","frank"`,
      `"note/body","'0012345","retracted","peer-1/admin","frank"`,
    ],
  );
});

test("a value that came with its part says so", async () => {
  await find("M-2");
  await follow("Compare two dates");
  await page.getByLabel("Later").fill(String((await transact({ data: [] })).t - 2));
  await press("Compare");
  await see("0012345");
  assert.deepEqual(await texts("tr:has-text('0012345') .move"), [" (came with its part)"]);
  assert.equal(await page.locator(".move").count(), 1);
});

test("a CSV row does not name a record by a number that it had given up", async () => {
  const { tempids } = await transact({ data: [{ "db/id": "a", "claim/number": "G-1" }] });
  await transact({ data: [["db/retract", tempids.a, "claim/number", "G-1"]] });
  await transact({ data: [{ "claim/number": "G-1" }, ["db/add", tempids.a, "claim/reserve", 9]] });
  await page.goto(new URL(`#/timeline?e=${tempids.a}`, start).href);
  await see(`entity ${tempids.a}`);
  const lines = readFileSync(await saved("History as CSV"), "utf8")
    .trim()
    .split("\r\n");
  assert.deepEqual(
    lines.slice(1).map((line) => line.split(",")[2]),
    ['"G-1"', '"G-1"', String(tempids.a)],
  );
});

test("a unique double finds its record, and a tuple that holds one is followed", async () => {
  const one = { "db/cardinality": "one", "db/unique": "identity" };
  await transact({
    data: [
      { "db/ident": "site/mile", "db/valueType": "double", ...one },
      { "db/ident": "site/place", "db/valueType": "tuple", "db/tupleType": "double", ...one },
    ],
  });
  const site = { "site/mile": 51.5, "site/place": [0.25, 1.5] };
  await transact({ data: [site] });
  await transact({ data: [["db/retractEntity", ["site/mile", 51.5]]] });
  await transact({ data: [site] });
  for (const value of ["51.5", "[0.25, 1.5]"]) {
    await find(value);
    await see("of more than one record");
    assert.equal(await page.locator(".holders li").count(), 4);
  }
});

test("a number is not shown as the record whose id it equals", async () => {
  const { tempids } = await transact({
    data: [
      { "db/ident": "lot/size", "db/valueType": "long", "db/cardinality": "one" },
      { "db/id": "named", "db/ident": "lot/named" },
    ],
  });
  await transact({ data: [{ "lot/size": tempids.named }] });
  await follow("Query");
  await page
    .getByLabel("Datalog")
    .fill("[:find ?n :where (not-join [?l] [?n :claim/adjuster ?l]) [?l :lot/size ?n]]");
  await press("Run");
  await see("1 row ·");
  assert.deepEqual(await texts("table.list td"), [String(tempids.named)]);
  assert.equal(await page.locator("table.list td a").count(), 0);
});

test("a slow search does not override a later one", async () => {
  let release = () => {};
  const held = new Promise((resolve) => {
    release = () => resolve(undefined);
  });
  await page.route("**/v1/query", async (route) => {
    await (route.request().postData()?.includes('"M-1"') && held);
    await route.continue();
  });
  const isSlow = (/** @type {import("playwright-core").Request} */ request) =>
    request.url().endsWith("/v1/query") && !!request.postData()?.includes('"M-1"');
  const [slow] = await Promise.all([page.waitForRequest(isSlow), find("M-1")]);
  await page.goto(`${start.origin}/#/find?q=M-2`);
  await page.getByRole("heading", { name: "M-2" }).waitFor();
  release();
  await slow.response();
  await page.waitForTimeout(1500);
  await page.unrouteAll({ behavior: "wait" });
  assert.deepEqual(await texts("h1"), ["M-2"]);
});

test("a record is followed by the value that found it, through reuse and renaming", async () => {
  /** @param {string} ident */
  const unique = (ident) => ({
    "db/ident": ident,
    "db/valueType": "string",
    "db/cardinality": "one",
    "db/unique": "identity",
  });
  await transact({ data: [unique("case/outside"), unique("case/number")] });
  const first = await transact({
    data: [
      { "case/number": "R-4", "claim/reserve": "4.00" },
      { "case/number": "OTHER", "case/outside": "EXT-9" },
    ],
  });
  await transact({
    data: [
      ["db/retractEntity", ["case/number", "R-4"]],
      ["db/retract", ["case/number", "OTHER"], "case/outside", "EXT-9"],
    ],
  });
  await transact({ data: [{ "case/outside": "EXT-9", "claim/reserve": "5.00" }] });
  await transact({ data: [{ "case/outside": "EXT-9", "case/number": "R-4" }] });
  await find("R-4");
  await see("5.00");

  await follow("Compare two dates");
  await page.getByLabel("Earlier").fill(String(first.t));
  await press("Compare");
  await see("was another record");
  assert.match(readFileSync(await saved("Differences as CSV"), "utf8"), /,4.00,"retracted"/);

  await follow("Timeline");
  await see("Now · after");
  await transact({ data: [["db/add", ":case/number", "db/ident", "case/reference"]] });
  await press("Show");
  await see("case/reference");
  await page.getByLabel("As it stood on").fill(String(first.t));
  await press("Show");
  await see("4.00");
  assert.deepEqual(await texts("h1"), ["R-4"]);

  await follow("Query");
  await see("Attributes");
  await page.getByLabel("Datalog").fill("[:find ?n :where [?c :case/number ?n]]");
  await page.getByLabel("As of").fill(String(first.t));
  await press("Run");
  await follow("R-4");
  await see("4.00");
});

test("a link shows the number and both moments that it was copied with", async () => {
  await transact({ data: [{ "claim/number": "C-old" }] });
  await find("C-old");
  await see("Link to this moment");
  const timeline = page.url();
  await follow("Compare two dates");
  await page.getByLabel("Earlier").fill("now");
  await press("Compare");
  await page.getByText("Now", { exact: true }).nth(1).waitFor();
  const compared = page.url();
  await transact({ data: [["db/add", ["claim/number", "C-old"], "claim/number", "C-new"]] });
  await page.goto(timeline);
  await page.getByRole("heading", { name: /^After transaction/ }).waitFor();
  assert.deepEqual(await texts("h1"), ["C-old"]);
  await page.goto(compared);
  await see("0 differences");
});

test("an argument that names a record is shown as one, and a wide answer fits on paper", async () => {
  const columns = Array.from({ length: 9 }, (_, i) => `?settlement${i}`);
  await follow("Query");
  await see("Attributes");
  await page.getByLabel("Datalog").fill(`[:find ?c ${columns.join(" ")} :in $ ?c
 :where [?c :claim/number] ${columns.map((name) => `[(ground "reinstatement") ${name}]`).join(" ")}]`);
  await page.getByLabel("Arguments").fill('["claim/number", "C-1001"]');
  await press("Run");
  await see("1 row");
  assert.match((await texts("tbody td"))[0], /C-1001/);
  await page.emulateMedia({ media: "print" });
  await page.setViewportSize({ width: 718, height: 800 });
  const box = await page.locator("tbody td").last().boundingBox();
  await page.emulateMedia({ media: null });
  await page.setViewportSize(WINDOW);
  assert.ok(box && box.x + box.width <= 718, JSON.stringify(box));
});

test("a link names its database, and another database refuses it", async () => {
  await find("M-1");
  await see("2 transactions");
  const other = "00000000-0000-4000-8000-000000000000";
  await page.goto(page.url().replace(/db=[\w-]+/, `db=${other}`));
  await see(`the request is for database ${other}`);
});

test("a search that finds nothing says where it looked", async () => {
  await find("skylight");
  await see("For other attributes, dates or a word within a text");
  await follow("a list");
  await page.getByRole("heading", { name: "List records" }).waitFor();
  assert.equal(await page.locator("#v").inputValue(), "skylight");
});

test("a year is not taken for a transaction, and a transaction is shown with its date", async () => {
  await find("C-1001");
  const field = page.getByLabel("As it stood on");
  await field.fill("2024");
  assert.match(await field.evaluate((input) => Reflect.get(input, "validationMessage")), /t2024/);
  await field.fill("t4");
  await press("Show");
  await see("After transaction 4 · recorded 2024-05-28 16:30:00 in Europe/London");
});

test("the tabs keep the moment", async () => {
  await page.getByLabel("As it stood on").fill("2024-05-20");
  await press("Show");
  await see("End of 2024-05-20");
  await follow("Compare two dates");
  assert.equal(await page.getByLabel("Later").inputValue(), "2024-05-20");
  await follow("Timeline");
  assert.equal(await page.getByLabel("As it stood on").inputValue(), "2024-05-20");
});

test("two quick presses of an arrow take two steps", async () => {
  await page.evaluate(() => {
    for (const key of ["ArrowRight", "ArrowRight"]) {
      dispatchEvent(new KeyboardEvent("keydown", { key }));
    }
  });
  await see("After transaction 5");
});

test("a comparison fits a phone, and refuses dates in the wrong order", async () => {
  await follow("Compare two dates");
  await see("6 differences");
  await page.setViewportSize({ width: 390, height: 800 });
  const spill = await page
    .locator(".sheet")
    .evaluate((sheet) => sheet.scrollWidth - sheet.clientWidth);
  await shoot("compare-phone");
  await page.setViewportSize(WINDOW);
  assert.equal(spill, 0);
  await page.getByLabel("Earlier").fill("2024-05-21");
  await page.getByLabel("Later").fill("2024-05-20");
  await press("Compare");
  await see("Swap them");
});

test("a link that was cut short says so", async () => {
  await page.goto(page.url().replace(/(is=%22C-10).*/, "$1"));
  await see("This link was cut short");
});

test("a new tab is signed in, and signs both out", async () => {
  const tab = await page.context().newPage();
  await tab.goto(start.origin);
  await tab.getByText("Latest transactions").waitFor();
  await tab.getByRole("button", { name: "Sign out" }).click();
  await Promise.all([tab, page].map((one) => one.getByLabel("Token").waitFor()));
  await tab.close();
  await page.goto(start.href);
  await see("Latest transactions");
});

test("a title keeps the number beside it, and a former number says when it ended", async () => {
  await transact({
    data: [{ "db/ident": "claim/title", "db/valueType": "string", "db/cardinality": "one" }],
  });
  await transact({ data: [{ "claim/number": "T-old", "claim/title": "Hail" }] });
  await transact({ data: [["db/add", ["claim/number", "T-old"], "claim/number", "T-new"]] });
  await find("T-old");
  await see("was this record's claim/number until");
  assert.deepEqual(await texts("h1"), ["Hail (T-new)"]);
  assert.match(readFileSync(await saved("History as CSV"), "utf8"), /"Hail \(T-old\)"/);
});

test("a comparison and its CSV agree across a reused value and a renamed party", async () => {
  const party = { "db/id": "party", "party/name": "Old name" };
  const site = { "site/mile": 7.5, "claim/adjuster": "party" };
  const { t, tempids } = await transact({ data: [party, site] });
  await transact({ data: [["db/add", tempids.party, "party/name", "Passing name"]] });
  await transact({ data: [["db/retractEntity", ["site/mile", 7.5]]] });
  const again = await transact({
    data: [{ ...site, "db/id": "site", "claim/adjuster": tempids.party }],
  });
  await transact({ data: [["db/add", tempids.party, "party/name", "New name"]] });
  await page.goto(`${start.origin}/#/compare?e=${again.tempids.site}&from=${t}`);
  await see("4 differences");
  const lines = readFileSync(await saved("Differences as CSV"), "utf8")
    .replaceAll('"', "")
    .split("\r\n");
  for (const [mark, change, name] of [
    ["del", "retracted", "Old name"],
    ["ins", "added", "New name"],
  ]) {
    const rows = lines.map((line) => line.split(",")).filter((row) => row[5] === change);
    assert.deepEqual((await texts(mark)).sort(), ["7.5", name]);
    assert.deepEqual(rows.map((row) => row[4]).sort(), ["7.5", name]);
  }
});

test("a date is the same day in every zone", async () => {
  const q = encodeURIComponent('[:find ?d :where [(date "2024-03-01") ?d]]');
  await page.goto(`${start.origin}/#/query?zone=America/New_York&q=${q}`);
  await see("1 row");
  assert.deepEqual(await texts("tbody td"), ["2024-03-01"]);
  await page.getByLabel("Dates and times in").selectOption("Europe/London");
  await see("in Europe/London");
});

test("a day that a query makes is a date in its CSV, and a text like one stays text", async () => {
  const q = encodeURIComponent(`[:find ?day ?text :where [?c :claim/number "C-1001"]
    [?c :claim/lossDate ?at] [(date ?at "UTC") ?day] [(ground "2024-03-01") ?text]]`);
  await turn(() => page.goto(`${start.origin}/#/query?q=${q}`));
  const lines = readFileSync(await saved("All rows as CSV"), "utf8").split("\r\n");
  assert.equal(lines[1], `"2024-05-13","'2024-03-01"`);
});

test("a day that a rule makes is a date in the CSV", async () => {
  const rules = '[[(lost ?c ?d) [?c :claim/lossDate ?at] [(date ?at "UTC") ?d]]]';
  const params = new URLSearchParams({
    q: "[:find ?day :in $ ?n % :where [?c :claim/number ?n] (lost ?c ?day)]",
    args: `"C-1001", ${JSON.stringify(rules)}`,
  });
  await turn(() => page.goto(`${start.origin}/#/query?${params}`));
  const lines = readFileSync(await saved("All rows as CSV"), "utf8").split("\r\n");
  assert.equal(lines[1], '"2024-05-13"');
});

test("a text is found in any case, in letters that have no single partner", async () => {
  const names = { ΚΩΣ: "ΚΩΣΤΑΣ", STRASSE: "Am Straßeneck", izmir: "İzmir Sigorta", groß: "GROẞ" };
  await transact({ data: Object.values(names).map((name) => ({ "party/name": name })) });
  for (const [typed, name] of Object.entries(names)) {
    await list("party/name", "contains, in any case", typed);
    assert.deepEqual(await texts("tbody td:last-child"), [name], typed);
  }
});

test("words are found in a list on any date, and by Find if they have an index", async () => {
  const memo = { "db/valueType": "string", "db/cardinality": "one", "db/fulltext": true };
  await transact({ data: [{ ...memo, "db/ident": "memo/text" }] });
  const first = "Zoë saw the gutter overflow";
  const { t, tempids } = await transact({ data: [{ "db/id": "m", "memo/text": first }] });
  await transact({ data: [{ "db/id": tempids.m, "memo/text": "The gutters were blocked" }] });
  await list("memo/text", "has the words", "gutter zoe", `t${t}`);
  assert.deepEqual(await texts("tbody td:last-child"), [first]);
  assert.deepEqual(await list("memo/text", "has the words", "gutter zoe"), []);
  await list("memo/text", "has the words", '"gutter');
  await see("has a quote that is not closed");
  await turn(() => page.goto(`${start.origin}/#/find?q=blocked+gutter*`));
  await see("memo/text has the words blocked gutter*");
  await turn(() => follow("List all"));
  assert.deepEqual(await texts("tbody td:last-child"), ["The gutters were blocked"]);
});

test("Find says why it could not search for words, and does not deny the text", async () => {
  await transact({ data: [{ "memo/text": '12" pipe burst' }] });
  for (const [typed, cause] of [
    ['12" pipe', "has a quote that is not closed"],
    ["pipe OR gutters", "has an operator in OR"],
  ]) {
    await find(typed);
    await see(cause);
    assert.doesNotMatch(await page.locator("main").innerText(), /no indexed text/);
  }
});

test("what refers to a record includes the refs in tuples", async () => {
  const tuple = { "db/valueType": "tuple", "db/cardinality": "one" };
  await transact({
    data: [
      { ...tuple, "db/ident": "treaty/share", "db/tupleTypes": ["ref", "long"] },
      { ...tuple, "db/ident": "treaty/panel", "db/tupleType": "ref" },
    ],
  });
  const { re } = (await transact({ data: [{ "db/id": "re", "party/name": "Re" }] })).tempids;
  await transact({
    data: [
      { "claim/number": "TR-1", "claim/adjuster": re },
      { "claim/number": "TR-2", "treaty/share": [re, 25] },
      { "claim/number": "TR-3", "treaty/panel": [null, null, re, re] },
      { "claim/number": "TR-4", "treaty/share": [null, re] },
    ],
  });
  await turn(() => page.goto(`${start.origin}/#/referrers?e=${re}`));
  assert.deepEqual(await texts("tbody td:first-child"), ["TR-1", "TR-2", "TR-3"]);
});

test("a long list keeps its moment from page to page, and its CSV is whole", async () => {
  const numbers = Array.from({ length: 230 }, (_, i) => `L-${1000 + i}`);
  const claims = numbers.map((number) => ({ "claim/number": number, "claim/adjuster": "desk" }));
  await transact({ data: [{ "db/id": "desk", "party/name": "Busy desk" }, ...claims] });
  const seen = await list("claim/number", "starts with", "L-");
  await see("Rows 1 to 100");
  await shoot("list-paged");
  await transact({ data: [{ "claim/number": "L-1150a" }] });
  for (const heading of ["Rows 101 to 200", "Rows 201 to 230"]) {
    await follow("Next page");
    await see(heading);
    seen.push(...(await texts("tbody td:first-child")));
  }
  assert.deepEqual(seen, numbers);
  assert.equal(await page.getByText("Next page").count(), 0);
  const inCsv = async () =>
    readFileSync(await saved("All rows as CSV"), "utf8").match(/(?<=\n")L-\w+/g);
  assert.deepEqual(await inCsv(), numbers);
  await find("Busy desk");
  await follow("What refers to it");
  await follow("Next page");
  await see("Rows 101 to 200");
  assert.deepEqual((await inCsv())?.sort(), numbers);
});

test("a part's parents are those of the moment, at any depth", async () => {
  const inner = { "db/id": "inner", "payment/amount": "1.00" };
  const outer = { "db/id": "outer", "party/name": "Roof", "claim/payments": [inner] };
  const { t, tempids } = await transact({
    data: [{ "claim/number": "N-1", "claim/notes": [outer] }, { "claim/number": "N-2" }],
  });
  await transact({
    data: [
      ["db/retract", ["claim/number", "N-1"], "claim/notes", tempids.outer],
      ["db/add", ["claim/number", "N-2"], "claim/notes", tempids.outer],
    ],
  });
  for (const [at, claim] of [
    [t, "N-1"],
    [t + 1, "N-2"],
  ]) {
    await turn(() => page.goto(`${start.origin}/#/timeline?e=${tempids.inner}&at=${at}`));
    assert.deepEqual(await texts(".parent"), [`Part of ${claim} › Roof`]);
  }
});

test("records are named under :keys and in a distinct set", async () => {
  for (const find of ["?c :keys claim", "(distinct ?c)"]) {
    await follow("Find");
    await see("Latest transactions");
    await follow("Query");
    await page.getByLabel("Datalog").fill(`[:find ${find} :where [?c :claim/number "C-1001"]]`);
    await press("Run");
    await see("1 row");
    assert.match((await texts("tbody td"))[0], /C-1001/);
  }
});

test("a long history is drawn in parts", async () => {
  const notes = Array.from({ length: 11_000 }, (_, i) => ({ "note/body": `Note ${i}` }));
  await transact({ data: [{ "claim/number": "C-giant", "claim/notes": notes }] });
  await find("C-giant");
  await see("22,001 changes in 1 transaction");
  await press("Show more (21,501 rows left)");
  assert.equal(await page.locator("tbody tr").count(), 1000);
  await transact({
    data: [{ "claim/number": "C-giant", "claim/notes": [{ "note/body": "Last" }] }],
  });
  await page.getByLabel("Only what changed").check();
  await see("22,003 changes in 2 transactions");
  assert.deepEqual(await texts("tbody th"), ["claim/notes", "note/body"]);
});

test("a change far down a long claim is brought into view", async () => {
  const notes = Array.from({ length: 400 }, (_, i) => ({ "note/body": `Note ${i}` }));
  await transact({ data: [{ "claim/number": "C-deep", "claim/notes": notes }] });
  await transact({
    data: [{ "claim/number": "C-deep", "claim/notes": [{ "note/body": "Deep" }] }],
  });
  await find("C-deep");
  const box = await page.locator("ins", { hasText: "Deep" }).boundingBox();
  assert.ok(box && box.y > 0 && box.y < WINDOW.height, JSON.stringify(box));
});

test("printing draws every row", async () => {
  const notes = Array.from({ length: 300 }, (_, i) => ({ "note/body": `Note ${i}` }));
  await transact({ data: [{ "claim/number": "C-long", "claim/notes": notes }] });
  await find("C-long");
  await see("Show more (101 rows left)");
  await page.pdf({ path: "target/screenshots/printed.pdf" });
  assert.equal(await page.locator("tbody tr").count(), 601);
});

test("the cluster page says so when its own peer is frozen", async () => {
  await follow("Cluster");
  await see("All 10 nodes answer");
  const { pid } = await (await fetch(new URL("/health", start))).json();
  process.kill(pid, "SIGSTOP");
  try {
    await see("The peer that serves this page does not answer.");
    assert.deepEqual(await texts("tbody tr"), []);
    await shoot("cluster-frozen");
  } finally {
    process.kill(pid, "SIGCONT");
  }
  await see("All 10 nodes answer");
});

test("the cluster page plots commits and reports a stopped node", {
  timeout: 180_000,
}, async () => {
  await follow("Cluster");
  await see("All 10 nodes answer");
  const plotted = page.locator("figure path").nth(2);
  const showsRate = async () =>
    /^[1-9][\d,]* [\d,.]+ [1-9][\d,]* [\d,]+ [\d,]+$/.test(
      (await texts("figure strong")).join(" "),
    );
  while (!/(L.*){5}/.test((await plotted.getAttribute("d")) ?? "") || !(await showsRate())) {
    await Promise.all(Array.from({ length: 20 }, () => transact({ data: [] })));
    await Promise.all(
      Array.from({ length: 5 }, () => post("pull", { entity: ":db/ident", pattern: ["*"] })),
    );
  }
  varve("down", "storage-3");
  await see("Down or failing: 1 of 10 nodes.");
  assert.deepEqual(await texts("figure h2"), [
    "Read rate",
    "Read wait",
    "Commit rate",
    "Unindexed facts",
    "Peer lag",
  ]);
  await shoot("cluster");
});

test("an admin sees who read a claim, on every peer", async () => {
  await find("C-1001");
  await see("Repairs paid in full");
  assert.equal(await page.getByRole("link", { name: /^(Reads|Who read it)$/ }).count(), 0);
  await page.goto(`${start.origin}/${await page.getByText("Who read it").getAttribute("href")}`);
  await see("sign in with an admin's token");
  const reads = page.url();
  const other = JSON.parse(varve("status", "--json")).nodes.find(
    (/** @type {{name: string}} */ node) => node.name === "peer-2",
  );
  const admin = readFileSync(join(dir, "token"), "utf8").trim();
  await fetch(`${other.url}/v1/pull`, {
    method: "POST",
    headers: { Authorization: `Bearer ${admin}` },
    body: JSON.stringify({ entity: ["claim/number", "C-1001"], pattern: ["claim/status"] }),
  });
  await page.goto(`${start.origin}/#token=${admin}`);
  await see("Latest transactions");
  await page.goto(reads);
  await page.locator("tr", { hasText: "claim/status" }).filter({ hasText: "peer-2" }).waitFor();
  assert.ok((await texts("tbody td:nth-child(2)")).includes("demo-console"));
  await shoot("reads");

  varve("pull", "claim/number=T-new", "[:claim/title]");
  await transact({ data: [["db/add", ["claim/number", "T-new"], "claim/number", "T-newest"]] });
  await find("T-newest");
  await follow("Who read it");
  await page.locator("tr", { hasText: "/v1/pull" }).filter({ hasText: '"T-new"' }).waitFor();

  const many = [...Array.from({ length: 250 }, (_, i) => `none-${i}`), "C-1001"];
  await page.getByLabel("Naming any").fill(many.join("\n"));
  await press("Search");
  await page.locator("tr", { hasText: "claim/status" }).filter({ hasText: "peer-2" }).waitFor();

  const ids = Array.from({ length: 2000 }, (_, i) => i);
  varve("query", "[:find (count ?n) . :in [?n ...]]", JSON.stringify(ids));
  await follow("Reads");
  const long = await page.locator("tr", { hasText: "1998,1999" }).first().boundingBox();
  assert.ok(long && long.height < 150, "one long request fills the page");
  await page.goto(start.href);
  await see("Latest transactions");
  await follow("Query");
  await see("Attributes");
});

test("a revoked token is signed out", async () => {
  varve("token", "revoke", "demo-console");
  await follow("Find");
  await page.getByRole("heading", { name: "Sign in" }).waitFor();
});

test("after a restore the console works, and refuses links to what was lost", {
  timeout: 180_000,
}, async () => {
  const backup = join(home, "backup");
  varve("backup", "--to", backup);
  const { db, t, instant, tempids } = await transact({
    data: [{ "db/id": "c", "claim/number": "C-1001" }],
  });
  await restore(backup);
  await find("C-1001");
  await see("Repairs paid in full");
  await follow("Compare two dates");
  await see("6 differences");
  for (const [link, shown] of [
    [`at=${t}&db=${db}`, "This link is from before a restore"],
    [`at=4&db=${db}`, "After transaction 4"],
    ["at=now", "This link is from before a restore"],
    [`at=${instant}&db=${JSON.parse(varve("status", "--json")).db}`, "or a date after the restore"],
  ]) {
    await page.goto(`${start.origin}/#/timeline?e=${tempids.c}&${link}`);
    await see(shown);
    assert.doesNotMatch((await texts(".problem")).join(), /VARVE_DB/);
  }
});
