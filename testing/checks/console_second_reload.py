#!/usr/bin/env python3
"""A reload of the web console keeps the token (docs/guide/console.md).

The trigger is an earlier reload that was made offline. The control's earlier reload reaches the peer.
bin/test-console installs the browser's driver, and runs this.
"""

import os
import shutil
import subprocess

from http_support import Findings, add_token, run
from varve import cluster

STEPS = """
import { chromium } from "playwright-core";
const { CHROMIUM, LINK, CUT } = process.env;
const args = ["--disable-gpu", "--disable-quic", "--disable-auto-reload"];
const browser = await chromium.launch({ executablePath: CHROMIUM, args });
try {
  const page = await browser.newPage();
  const heading = () => page.locator('main[aria-busy="false"] h1').textContent();
  await page.goto(LINK);
  await heading();
  if (CUT) await page.route("**/*", (route) => route.abort("internetdisconnected"));
  await page.reload().catch((error) => { if (!CUT) throw error; });
  await page.waitForTimeout(500); // A longer wait changes nothing.
  await page.waitForURL(CUT ? /^chrome-error:/ : /^http/);
  await page.unrouteAll();
  await page.reload();
  console.log(await heading());
} finally {
  await browser.close();
}
"""


def heading_after_reloads(link: str, *, cut: bool) -> str:
    installed = filter(None, map(shutil.which, ("chromium", "chromium-browser", "google-chrome")))
    env = {"CHROMIUM": next(installed, ""), **os.environ, "LINK": link, "CUT": "yes" if cut else ""}
    command = ["node", "--input-type=module", "--eval", STEPS]
    return subprocess.check_output(command, cwd="modules/server", env=env, text=True, timeout=200).strip()


def main() -> None:
    findings = Findings()
    with cluster("--storage", 1, "--transactors", 1, "--peers", 1) as running:
        link = f"{running.nodes('peer')[0]['url']}/#token={add_token(running, 'auditor', 'read')}"
        whole, cut = (heading_after_reloads(link, cut=cut) for cut in (False, True))
        findings.control(whole == "Find a record", "two whole reloads keep the token", whole)
        findings.expect(cut == "Find a record", "a reload after one that was made offline keeps it", cut)
    findings.finish()


if __name__ == "__main__":
    run(main)
