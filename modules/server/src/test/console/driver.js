// Gives a file of tests the demo's cluster, and Chromium to drive against it.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, afterEach, before } from "node:test";
import { chromium } from "playwright-core";

export const VARVE = "../../bin/varve";
export const WINDOW = { width: 1360, height: 800 };

export const home = mkdtempSync(join(tmpdir(), "varve-console-"));
export let dir = join(home, "demo");
/** @type {string[]} */
const complaints = [];
/** @type {import("playwright-core").Browser} */
let browser;
/** @type {import("playwright-core").Page} */
export let page;
/** @type {URL} */
export let start;

/** @param {string[]} args */
export function varve(...args) {
  return execFileSync(VARVE, [...args, "--dir", dir], { encoding: "utf8" });
}

/** @param {object} body */
export const transact = (body) => post("transact", body);

/** @param {string} call @param {object} body */
export async function post(call, body) {
  const reply = await fetch(new URL(`/v1/${call}`, start), {
    method: "POST",
    headers: { Authorization: `Bearer ${readFileSync(join(dir, "token"), "utf8").trim()}` },
    body: JSON.stringify({ timeoutMs: 60_000, ...body }),
  });
  const text = await reply.text();
  assert.equal(reply.status, 200, text);
  return JSON.parse(text);
}

/** @param {string} text */
export const see = (text) => page.getByText(text).first().waitFor();
/** @param {string} name */
export const press = (name) => page.getByRole("button", { name, exact: true }).click();
/** @param {string} name */
export const follow = (name) => page.getByRole("link", { name, exact: true }).click();
/** @param {string} selector */
export const texts = (selector) => page.locator(selector).allTextContents();
/** @param {string} name */
export const shoot = (name) =>
  page.screenshot({ path: `target/screenshots/${name}.png`, fullPage: true, caret: "initial" });

/** @param {string} value */
export async function find(value) {
  await follow("Find");
  await page.getByRole("heading", { name: "Latest transactions" }).waitFor();
  await page.getByRole("searchbox").fill(value);
  await press("Find");
}

/** Does something that leads to another page, and waits until that is drawn. @param {() => Promise<unknown>} act */
export async function turn(act) {
  const old = await page.locator("main > div").elementHandle();
  await act();
  await old?.waitForElementState("hidden");
}

/** @param {string} attribute @param {string} condition @param {string} value */
export async function list(attribute, condition, value, at = "") {
  await turn(() => follow("List"));
  await page.locator("#attribute").selectOption({ label: attribute });
  await page.locator("#condition").selectOption({ label: condition });
  await page.locator("#v").fill(value);
  await page.getByLabel("As it stood on").fill(at);
  await turn(() => press("List"));
  return texts("tbody td:first-child");
}

/** @param {string} button */
export async function saved(button) {
  const [download] = await Promise.all([page.waitForEvent("download"), press(button)]);
  return download.path();
}

before(async () => {
  start = new URL(/http:\S+#token=\S+/.exec(varve("demo", "--port", "0"))?.[0] ?? "");
  browser = await chromium.launch({
    executablePath: process.env.CHROMIUM,
    args: ["--disable-gpu", "--disable-quic"],
  });
  const context = await browser.newContext({ timezoneId: "Europe/London", viewport: WINDOW });
  page = await context.newPage();
  page.on("pageerror", (error) => complaints.push(error.message));
  page.on("console", (line) => {
    // A search expects some refusals. Any other error, such as a breach of the policy, counts.
    if (line.type() === "error" && !line.text().includes("status of 4")) {
      complaints.push(line.text());
    }
  });
  page.on(
    "request",
    (request) => new URL(request.url()).origin === start.origin || complaints.push(request.url()),
  );
});

afterEach(() => assert.deepEqual(complaints.splice(0), []));

after(async () => {
  await browser?.close();
  varve("down");
  rmSync(home, { recursive: true });
});

/** Replaces the cluster with one that is restored, and signs in as its admin. @param {string} backup */
export async function restore(backup) {
  await page.goto("about:blank");
  varve("down");
  dir = join(home, "restored");
  varve("restore", "--from", backup);
  varve("up", "--port", "0");
  const { nodes } = JSON.parse(varve("status", "--json"));
  start = new URL(nodes.find((/** @type {{role: string}} */ node) => node.role === "peer").url);
  await page.goto(`${start.origin}/#token=${readFileSync(join(dir, "token"), "utf8").trim()}`);
}
