// Signs in at a real provider in Chromium, and uses the tokens on the demo's cluster.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, afterEach, before, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { promisify } from "node:util";
import { chromium } from "playwright-core";
import { startProvider } from "./provider.js";

const ALTER = { data: [["db/add", ":claim/reserve", "db/index", true]] };
const CHROMIUM = {
  executablePath: process.env.CHROMIUM,
  args: ["--disable-gpu", "--disable-quic"],
};
const HEADING = 'main[aria-busy="false"] h1';

const home = mkdtempSync(join(tmpdir(), "varve-sign-in-"));
/** @type {import("playwright-core").Browser} */
let browser;
/** @type {Awaited<ReturnType<typeof startProvider>>} */
let provider;
let peer = "";

/** @param {string} words @param {string[]} more */
async function varve(words, ...more) {
  const args = [...words.split(" "), ...more, "--dir", join(home, "demo")];
  return (await promisify(execFile)("../../bin/varve", args)).stdout.trim();
}

/** @param {string} roles */
function setProvider(roles) {
  return varve(
    `provider set corp --issuer ${provider.issuer} --audience varve ${roles} --console-client console`,
    "--console-scope=openid claims",
  );
}

/** @param {string} token @param {string} path @param {object} [body] */
async function call(token, path, body) {
  const reply = await fetch(`${peer}/v1/${path}`, {
    method: body ? "POST" : "GET",
    headers: { Authorization: `Bearer ${token}` },
    body: body && JSON.stringify({ timeoutMs: 60_000, ...body }),
  });
  return { status: reply.status, ...(await reply.json()) };
}

/** @param {string} name */
async function logIn(name, place = "") {
  const page = await (await browser.newContext()).newPage();
  await page.goto(`${peer}/${place}`);
  await page.getByRole("link", { name: "Continue with corp" }).waitFor();
  await page.screenshot({ path: "target/screenshots/providers.png", caret: "initial" });
  await page.getByRole("link", { name: "Continue with corp" }).click();
  await page.getByLabel("Name").fill(name);
  await page.getByRole("button", { name: "Log in" }).click();
  return page;
}

/** @param {string} name */
async function tokenOf(name) {
  const page = await logIn(name);
  await page.getByRole("button", { name: "Sign out" }).waitFor();
  const [request] = await Promise.all([page.waitForRequest("**/v1/token"), page.reload()]);
  const token = request.headers().authorization.replace("Bearer ", "");
  await page.close();
  return token;
}

before(async () => {
  const shown = await varve("demo --port", process.env.VARVE_TEST_PORT ?? "0");
  peer = new URL(/http:\S+#token=/.exec(shown)?.[0] ?? "").origin;
  provider = await startProvider(peer);
  await setProvider("--read auditors --write adjusters --admin operators");
  browser = await chromium.launch(CHROMIUM);
});

afterEach(() => Promise.all(browser.contexts().map((context) => context.close())));

after(async () => {
  await browser?.close();
  provider?.stop();
  await varve("down");
  rmSync(home, { recursive: true });
});

test("an auditor signs in, and comes back to the page of the link", async () => {
  const page = await logIn("auditors-1", "#/cluster");
  await page.getByText("transactor-1").first().waitFor();
  assert.equal(page.url(), `${peer}/#/cluster`);
  await page.getByRole("link", { name: "Find", exact: true }).click();
  await page.getByText("Repairs paid in full").first().waitFor();
  const policy = (await fetch(peer)).headers.get("Content-Security-Policy");
  assert.match(policy ?? "", /connect-src 'self';/);
});

/** Returns the first heading, once the page is drawn. @param {import("playwright-core").Page} page */
const heading = (page) => page.locator(HEADING).textContent();

/** No person leaves a page and is back sooner. A longer wait changes nothing. */
const aMoment = () => setTimeout(500);

test("a tab that was elsewhere during a sign-out comes back signed out", async () => {
  const page = await logIn("auditors-1");
  await page.getByText("Latest transactions").waitFor();
  const away = await page.context().newPage();
  await away.goto(peer);
  await away.getByText("Latest transactions").waitFor();
  await away.goto(`${peer}/health`);
  await aMoment();
  await away.goBack();
  await away.getByText("Latest transactions").waitFor();

  await away.goto(`${peer}/health`);
  await page.getByRole("button", { name: "Sign out" }).click();
  await page.getByLabel("Token").waitFor();
  await aMoment();
  await away.goBack();
  assert.equal(await heading(away), "Sign in");
});

test("a token outlasts a reload, and is not in what a browser keeps to reopen a tab", async () => {
  const page = await logIn("auditors-1");
  await page.getByText("Latest transactions").waitFor();
  await page.reload();
  assert.equal(await heading(page), "Find a record");
  assert.deepEqual(
    await page.evaluate(() => Object.keys({ ...sessionStorage, ...localStorage })),
    [],
  );
});

test("a tab that goes to another page of the peer leaves no token in storage", async () => {
  for (const path of ["health", "console/sign-in.html"]) {
    const page = await logIn("auditors-1");
    await page.getByText("Latest transactions").waitFor();
    await page.goto(`${peer}/${path}`);
    assert.deepEqual(await page.evaluate(() => Object.keys(sessionStorage)), [], path);
  }
});

/** Leaves a tab on a page that has run no script. @param {import("playwright-core").Page} page */
async function reloadCutShort(page) {
  await page.getByText("Latest transactions").waitFor();
  await page.route("**/main.js", (route) => route.abort(), { times: 1 });
  await page.reload();
  await aMoment();
}

test("a reload after one that was cut short keeps the token", async () => {
  const page = await logIn("auditors-1");
  await reloadCutShort(page);
  await page.reload();
  assert.equal(await heading(page), "Find a record");
});

test("a sign-out reaches a tab whose reload was cut short", async () => {
  const token = await tokenOf("auditors-1");
  const context = await browser.newContext();
  const [page, stuck] = [await context.newPage(), await context.newPage()];
  await page.goto(`${peer}/#token=${token}`);
  await stuck.goto(peer);
  await reloadCutShort(stuck);
  await page.getByRole("button", { name: "Sign out" }).click();
  await page.getByLabel("Token").waitFor();
  const stored = await stuck.evaluate(() => JSON.stringify([sessionStorage, localStorage]));
  assert.equal(stored.includes(token), false);
  await stuck.reload();
  assert.equal(await heading(stuck), "Sign in");
});

test("a sign-out clears the screen though the peer is silent", async () => {
  const page = await logIn("auditors-1");
  await page.getByText("Latest transactions").waitFor();
  // A browser stays on its page after this reply, as it does while it waits for one.
  await page.route(`${peer}/`, (route) => route.fulfill({ status: 204 }));
  await Promise.all([
    page.waitForEvent("requestfailed", (request) => request.isNavigationRequest()),
    page.getByRole("button", { name: "Sign out" }).click(),
  ]);
  assert.equal(await page.locator("main").textContent(), "");
});

test("only a reload, and only soon, takes the token of one that was cut short", async () => {
  const away = await logIn("auditors-1");
  await reloadCutShort(away);
  await away.goto(`${peer}/health`);
  await away.goBack();
  assert.equal(await heading(away), "Sign in");

  const late = await logIn("auditors-1");
  await reloadCutShort(late);
  await late.addInitScript(() => {
    const [{ now }, laterMs] = [Date, 5 * 60_000];
    Date.now = () => now() + laterMs;
    Object.defineProperty(performance, "timeOrigin", { value: performance.timeOrigin + laterMs });
  });
  await late.reload();
  assert.equal(await heading(late), "Sign in");
});

test("Back and Forward between two loads of the console keep a lone tab signed in", {
  timeout: 180_000,
}, async (t) => {
  const caching = await chromium.launch({
    ...CHROMIUM,
    ignoreDefaultArgs: ["--disable-back-forward-cache"],
  });
  t.after(() => caching.close());
  const token = await tokenOf("auditors-1");
  for (const one of [browser, caching]) {
    const page = await one.newPage();
    await page.goto(`${peer}/#token=${token}`);
    await heading(page);
    await page.goto(`${peer}/?x=1`);
    await heading(page);
    // The driver loses sight of a page that comes out of the browser's cache.
    const tab = await page.context().newCDPSession(page);
    const run = async (/** @type {string} */ expression) =>
      (await tab.send("Runtime.evaluate", { expression }).catch(() => null))?.result.value;
    for (const [way, search] of Object.entries({ back: "", forward: "?x=1" })) {
      await run(`history.${way}()`);
      let shown;
      do {
        await aMoment();
        shown = await run(
          `location.search === "${search}" && document.querySelector('${HEADING}')?.textContent`,
        );
      } while (!shown);
      assert.equal(shown, "Find a record", way);
      assert.equal(await run("sessionStorage.length + localStorage.length"), 0);
    }
  }
});

test("whoever is signed out returns to their page, and another person does not", async () => {
  for (const [next, shown] of [
    ["auditors-1", "Query"],
    ["auditors-2", "Find a record"],
  ]) {
    const page = await logIn("auditors-1", "#/query");
    assert.equal(await heading(page), "Query");
    await page.route("**/v1/schema*", (route) => route.continue({ headers: {} }), { times: 1 });
    await page.reload();
    assert.equal(await heading(page), "Sign in");
    await page.context().clearCookies();
    await page.getByRole("link", { name: "Continue with corp" }).click();
    await page.getByLabel("Name").fill(next);
    await page.getByRole("button", { name: "Log in" }).click();
    await page.getByText(`Signed in as corp:${next}`).waitFor();
    assert.equal(await heading(page), shown);
  }
});

test("a sign-in that fails says why", async () => {
  await (await logIn("sales-1")).getByText("is in no group that has a role").waitFor();
  const page = await logIn("");
  await page.getByText("The provider refused: access_denied").waitFor();
  await page.goto(`${peer}/console/sign-in.html?code=a&state=b`);
  await page.getByText("was not started in this tab").waitFor();
});

test("the person is the author, and only an admin changes attributes", async () => {
  const [adjuster, operator] = [await tokenOf("adjusters-1"), await tokenOf("operators-1")];
  const { t } = await call(adjuster, "transact", { data: [] });
  assert.equal((await call(adjuster, `log?from=${t}`)).result[0].author, "peer-1/corp:adjusters-1");
  assert.equal((await call(adjuster, "transact", ALTER)).status, 403);
  assert.equal((await call(operator, "transact", ALTER)).status, 200);
  const reads = await call(operator, "reads", { client: "corp:adjusters-1" });
  assert.deepEqual([reads.result[0].call, reads.missing], ["/v1/log", []]);
});

test("a person is revoked and readmitted", async () => {
  const stolen = await tokenOf("adjusters-2");
  await varve("token revoke corp:adjusters-2");
  assert.equal((await call(stolen, "transact", { data: [] })).status, 401);
  await (await logIn("adjusters-2")).getByText("has been revoked").waitFor();
  await varve("token readmit corp:adjusters-2");
  assert.equal((await call(await tokenOf("adjusters-2"), "transact", { data: [] })).status, 200);
  assert.equal((await call(stolen, "token")).status, 401);
});

test("a token of Varve's own has groups, and expires", async () => {
  const token = await varve("token add contractor --role read --expires 30d --group north");
  assert.deepEqual((await call(token, "token")).groups, ["north"]);
  assert.match(await varve("token list"), /contractor +read +\d{4}-\S+ +north$/);
  const brief = await varve("token add brief --role read --expires 2s");
  await setTimeout(2000);
  assert.match((await call(brief, "token")).error.message, /expired at/);
  await varve("token revoke contractor");
  assert.equal((await call(token, "token")).status, 401);
  assert.match(readFileSync(join(home, "demo/revoked-tokens"), "utf8"), /^contractor read \w+$/m);
});

test("mistakes in the commands change nothing", async () => {
  const settings = await varve("provider list");
  const rest = "--audience varve --read auditors";
  await assert.rejects(varve(`provider set other --issuer ${provider.issuer} ${rest}`), /for good/);
  await assert.rejects(
    varve(`provider set other --issuer ${provider.issuer}/x ${rest}`),
    /cannot fetch/,
  );
  await assert.rejects(varve("token revoke other:ann"), /no provider named other/);
  await assert.rejects(varve("token add late --role read --expires 2030"), /such as 90d/);
  assert.match(settings, /corp +--write +adjusters/);
  assert.equal(await varve("provider list"), settings);
});

test("a policy hides from a person what their groups may not see, and the console says so", async () => {
  const operator = await tokenOf("operators-1");
  const adjuster = await tokenOf("adjusters-1");
  const rules = [
    { group: "auditors", read: ["*"] },
    { group: "adjusters", write: ["claim/*"], where: ["claim/number", "C-1002"] },
  ];
  await varve("rights enable");
  assert.equal((await call(operator, "transact", { data: [["db/setPolicy", rules]] })).status, 200);
  const change = (/** @type {string} */ number) =>
    call(adjuster, "transact", { data: [{ "claim/number": number, "claim/reserve": "1.00" }] });
  assert.deepEqual([(await change("C-1001")).status, (await change("C-1002")).status], [403, 200]);
  await call(adjuster, "schema?sync=true");
  for (const name of ["auditors-1", "adjusters-1"]) {
    const page = await logIn(name);
    await page.getByText("A policy applies").waitFor();
    await page.getByText("C-1002").first().waitFor();
    await page.screenshot({ path: `target/screenshots/policy-${name}.png`, caret: "initial" });
    const text = await page.locator("main").innerText();
    assert.equal(/C-1001|Repairs paid in full/.test(text), name === "auditors-1", text);
  }
  const hidden = { entity: ["claim/number", "C-1001"], pattern: ["db/id"] };
  const { result } = await call(operator, "pull", hidden);
  const page = await logIn("adjusters-1", `#/timeline?e=${result["db/id"]}`);
  await page.getByText("has no facts that you may see").waitFor();
  await page.goto(`${peer}/#/find?q=C-1001`);
  await page.getByText("No record that you may see has had").waitFor();
});

test("while the provider is down its tokens work, until it is changed or revoked", async () => {
  const token = await tokenOf("adjusters-3");
  provider.stop();
  assert.equal((await call(token, "transact", { data: [] })).status, 200);
  await setProvider("--read adjusters");
  assert.equal((await call(token, "token")).role, "read");
  await varve("provider revoke corp");
  assert.equal((await call(token, "token")).status, 401);
});
