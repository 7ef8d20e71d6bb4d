// Drives the status page. Arguments: its URL, an open transaction's handle, and a committed key.
const assert = require("node:assert/strict");
const { execFileSync } = require("node:child_process");
const { chromium } = require("playwright-core");

const [url, openHandle, committedKey] = process.argv.slice(2);

async function searchOutcome(page, query, expectedText) {
  await page.fill("#query", query);
  await page.press("#query", "Enter");
  await page.locator("#result", { hasText: expectedText }).waitFor();
}

async function checkPage(page) {
  const errors = [];
  page.on("pageerror", (error) => errors.push(error.message));
  page.on("request", (request) => request.url().startsWith(url) || errors.push(request.url()));
  await page.goto(url);

  await page.locator("#health", { hasText: "Healthy" }).waitFor();
  assert.equal(await page.locator("#nodes tr").count(), 2);
  assert.match(await page.textContent("#leaders"), /Shard 4Node 1/);
  await page.locator("#chart path.p99[d*='L']").waitFor({ state: "attached" });

  await page.locator("#transactions button", { hasText: openHandle }).click();
  await page.locator("#result .badge", { hasText: "OPEN" }).waitFor();
  await searchOutcome(page, committedKey, committedKey);
  assert.equal(await page.textContent("#result .badge"), "COMMITTED");
  assert.equal(await page.locator("#result img").count(), 0);
  await searchOutcome(page, "unused-key", "NOT_FOUND");
  await searchOutcome(page, openHandle.slice(0, -2), "No answer");

  await page.context().setOffline(true);
  await page.locator("#health", { hasText: "Unknown" }).waitFor();
  assert.deepEqual(errors, []);
}

(async () => {
  const browser = await chromium.launch({
    executablePath: execFileSync("which", ["chromium"], { encoding: "utf8" }).trim(),
    args: ["--disable-gpu", "--disable-quic", "--disable-background-networking", "--disable-component-update", "--disable-sync"],
  });
  try {
    await checkPage(await browser.newPage());
  } finally {
    await browser.close();
  }
})();
