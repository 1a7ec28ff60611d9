// One caller leaves nothing to the next, and a file never hides that the caller's rights have shrunk.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import {
  dir,
  follow,
  list,
  page,
  press,
  see,
  start,
  texts,
  transact,
  turn,
  varve,
} from "./driver.js";

const SECRET = "card4111";
const tokens = { pia: "", ann: "" };
let claim = 0;

/** @param {unknown[]} data */
const save = (...data) => transact({ data });
/** @param {string} fragment */
const open = (fragment) => turn(() => page.goto(`${start.origin}/#${fragment}`));

/** @param {string} name @param {string} group */
function addToken(name, group) {
  const shown = varve("token", "add", name, "--role", "read", "--group", group);
  return /varve_\S+/.exec(shown)?.[0] ?? "";
}

/** @param {string} token */
async function signIn(token) {
  await page.getByLabel("Token").fill(token);
  await turn(() => press("Sign in"));
}

async function signOut() {
  await Promise.all([page.waitForEvent("load"), press("Sign out")]);
  await page.getByLabel("Token").waitFor();
}

/** Returns the address, the title, the text and the fields of a tab, once it is drawn. */
async function everything(tab = page) {
  await tab.locator('main[aria-busy="false"] > div').waitFor();
  return tab.evaluate(() => {
    const fields = [...document.querySelectorAll("input, textarea")];
    const typed = fields.map((field) => Reflect.get(field, "value"));
    return [location.href, document.title, document.body.textContent, ...typed].join(" ");
  });
}

async function searchForSecret() {
  await open(`token=${tokens.pia}`);
  await open(`/query?q=${encodeURIComponent(`[:find ?e :where [?e :note/body "${SECRET}"]]`)}`);
  await open(`/sql?q=${encodeURIComponent(`SELECT * FROM note WHERE body = '${SECRET}'`)}`);
  await see("1 row");
  await open(`/reads?id=${claim}&name=${SECRET}`);
  assert.equal((await list("note/body", "is", SECRET)).length, 1);
}

test("a sign-out leaves nothing in the address, the page, Back or the log of reads", async () => {
  varve("rights", "enable");
  await save([
    "db/setPolicy",
    [
      { group: "adjusters", read: ["claim/*"], where: ["claim/number", "K-1"] },
      { group: "privacy", read: ["*"], withheld: true },
    ],
  ]);
  const { t, tempids } = await save({ "db/id": "c", "claim/number": "K-1", "note/body": SECRET });
  claim = tempids.c;
  await save(["db/withhold", claim, "note/body", t]);
  tokens.pia = addToken("pia", "privacy");
  tokens.ann = addToken("ann", "adjusters");
  await page.goto(start.href);
  await see("Latest transactions");
  await searchForSecret();

  /** @type {string[]} */
  const sent = [];
  page.on("request", (request) => sent.push(request.url() + request.postData()));
  await signOut();
  assert.doesNotMatch(await everything(), /card4111/);
  await turn(() => page.evaluate(() => history.go(-2)));
  assert.doesNotMatch(await everything(), /card4111/);
  await signIn(tokens.ann);
  await see("Signed in as ann");
  assert.doesNotMatch(await everything(), /card4111/);
  for (const step of [-1, 3]) {
    await turn(() => page.evaluate((by) => history.go(by), step));
    assert.doesNotMatch(await everything(), /card4111/);
  }
  assert.doesNotMatch(sent.join(), /card4111/);
});

test("a link that is opened while signed out outlasts a wrong token and a sign-in", async () => {
  await signOut();
  await open(`/timeline?e=${claim}`);
  await signIn("wrong");
  await signIn(tokens.ann);
  assert.equal(await page.locator("h1").textContent(), "K-1");
});

test("a sign-in replaces the caller in every tab, so a new tab has only the new one", async () => {
  await searchForSecret();
  const second = await page.context().newPage();
  await second.goto(page.url());
  await second.getByText("Signed in as pia").waitFor();
  assert.match(await everything(second), /card4111/);

  await open(`token=${tokens.ann}`);
  await second.getByText("Signed in as ann").waitFor();
  assert.doesNotMatch(await everything(second), /card4111/);
  for (let i = 0; i < 5; i++) {
    const third = await page.context().newPage();
    await third.goto(start.origin);
    assert.equal(await third.locator(".caller").textContent(), "Signed in as ann");
    await third.close();
  }
  await second.close();
});

test("SQL shows only what its caller may see, and is in the log of reads", async () => {
  await open("/sql?q=SELECT+number,+body+FROM+claim+LEFT+JOIN+note+USING+(_id)");
  assert.deepEqual(await texts("tbody td"), ["K-1", ""]);
  await open(`token=${readFileSync(join(dir, "token"), "utf8").trim()}`);
  await open("/reads?client=ann&name=K-1");
  assert.match((await texts("tbody tr"))[0], /console\/sql.*SELECT number, body/);
  await open(`token=${tokens.ann}`);
});

test("no file is saved of what the caller has lost", async () => {
  const query = encodeURIComponent("[:find ?n :where [_ :claim/number ?n]]");
  const exports = {
    [`/timeline?e=${claim}`]: "History as CSV",
    [`/compare?e=${claim}`]: "Differences as CSV",
    [`/query?q=${query}`]: "All rows as CSV",
    "/sql?q=SELECT+number+FROM+claim": "All rows as CSV",
    list: "All rows as CSV",
  };
  let files = 0;
  page.on("download", () => files++);
  for (const [place, button] of Object.entries(exports)) {
    await (place === "list" ? list("claim/number", "is", "K-1") : open(place));
    await see("K-1");
    await save(["db/add", claim, "claim/number", "K-2"]);
    await press(button);
    await see("so no file was saved");
    await save(["db/add", claim, "claim/number", "K-1"]);
  }
  assert.equal(files, 0);
});

test("a revocation brings the form, even to Cluster, and the address goes", async () => {
  await searchForSecret();
  await turn(() => follow("Cluster"));
  varve("token", "revoke", "pia");
  await page.getByLabel("Token").waitFor();
  await turn(() => page.goBack());
  assert.doesNotMatch(await everything(), /card4111/);
});
