// What the console says must be true of its caller, of its moment and of what it searched.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import {
  follow,
  list,
  page,
  press,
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
      addEventListener("hashchange", () => resolve(document.title + document.body.innerText));
    });
  }, adjuster);
  await see("Latest transactions");
  await open(`/timeline?e=${tempids.c}`);
  assert.doesNotMatch(await file("History as CSV"), /card/);
  assert.match(await shown(), /1 change in/);
  assert.doesNotMatch(whileLoading, /card|W-2/);
});
