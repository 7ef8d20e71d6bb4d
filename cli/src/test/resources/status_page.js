// Drives the status page. Arguments: a scenario, the page's URL, and the scenario's arguments.
const assert = require("node:assert/strict");
const { execFileSync } = require("node:child_process");
const { chromium } = require("playwright-core");

const [scenario, url, ...scenarioArguments] = process.argv.slice(2);

const waitForHealth = (page, text) => page.locator("#health", { hasText: text }).waitFor();
const waitForReport = (page) => page.waitForResponse((response) => response.url().endsWith("/v1/cluster"));

async function searchOutcome(page, query, expectedText) {
  await page.fill("#query", query);
  await page.press("#query", "Enter");
  await page.locator("#result", { hasText: expectedText }).waitFor();
}

async function checkRedraw(page, link) {
  await link.focus();
  await page.locator("#nodes tr td:nth-child(4)").first().evaluate((cell) => getSelection().selectAllChildren(cell));
  for (let count = 0; count < 3; count++) {
    await waitForReport(page);
  }
  assert.ok(await link.evaluate((element) => element === document.activeElement));
  assert.match(await page.evaluate(() => getSelection().toString()), /127\.0\.0\.1:/);
}

async function checkPhoneLayout(page, link) {
  await page.setViewportSize({ width: 375, height: 700 });
  assert.ok((await link.boundingBox()).height < 30);
  for (const value of await page.locator("#result dd").all()) {
    assert.ok((await value.boundingBox()).height < 45);
  }
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 375);
  const table = await page.locator("#transactions").boundingBox();
  assert.ok(table.x + table.width <= 375);
  const [visible, text] = [await link.boundingBox(), await link.locator("bdi").boundingBox()];
  assert.ok(text.x + text.width <= visible.x + visible.width + 1, "The handle's end is hidden");
}

async function checkHungNode(page, processId) {
  process.kill(processId, "SIGSTOP");
  try {
    await waitForHealth(page, "Unknown");
    assert.match(await page.textContent("#age"), /Data is \d+ s old/);
    await page.locator("#error", { hasText: "This node does not answer" }).waitFor();
  } finally {
    process.kill(processId, "SIGCONT");
  }
  await waitForHealth(page, "Healthy");
  await page.waitForFunction(() => /L.*M/.test(document.querySelector("#chart path.decision").getAttribute("d")));
}

const SCENARIOS = {
  async incident(browser, openHandle, committedKey, processId) {
    const page = await browser.newPage();
    const errors = [];
    page.on("pageerror", (error) => errors.push(error.message));
    page.on("request", (request) => request.url().startsWith(url) || errors.push(request.url()));
    await page.goto(url);

    await waitForHealth(page, "Healthy");
    assert.equal(await page.locator("#nodes tr").count(), 2);
    assert.match(await page.textContent("#leaders"), /Shard 4Node 1/);
    await page.locator("#chart path.p99[d*='M']").waitFor({ state: "attached" });

    const link = page.locator("#transactions button", { hasText: openHandle });
    await link.click();
    await page.locator("#result .badge", { hasText: "OPEN" }).waitFor();
    await page.locator("#transactions", { hasText: "transactional.id [stalled-service]" }).waitFor();
    await page.locator("#problems", { hasText: "has held back readers" }).waitFor();
    await checkRedraw(page, link);
    await checkPhoneLayout(page, link);

    await searchOutcome(page, `${committedKey} `, committedKey);
    assert.equal(await page.textContent("#result .badge"), "COMMITTED");
    await page.locator("#result", { hasText: /stalled-service.*orders-0 @ \d+/ }).waitFor();
    await page.getByText("Show the records").click();
    await page.locator("#result", { hasText: "key: value" }).waitFor();
    assert.equal(await page.locator("#result img").count(), 0);
    await searchOutcome(page, "unused-key", "NOT_FOUND");
    await searchOutcome(page, openHandle.slice(1), "damaged handle");

    await checkHungNode(page, Number(processId));
    assert.deepEqual(errors, []);
  },

  /** The controllers have no quorum, a partition is offline, and producers refuse their calls. */
  async outage(browser) {
    const page = await browser.newPage();
    await page.goto(url);
    await waitForHealth(page, "Outage");
    await page.locator("#refusal-rate", { hasText: /^[1-9]/ }).waitFor();
    await page.locator("#unknown-rate", { hasText: /^0$/ }).waitFor();
    await page.locator("#oldest", { hasText: "unknown" }).waitFor();
    assert.equal(await page.textContent("#latency"), "–");
  },

  async signIn(browser, username, password) {
    // The test's authority is not in the browser's store.
    const options = { ignoreHTTPSErrors: true };
    const rejected = await browser.newPage({ ...options, httpCredentials: { username, password: "wrong-password" } });
    assert.equal((await rejected.goto(url)).status(), 401);

    const page = await browser.newPage({ ...options, httpCredentials: { username, password } });
    assert.ok((await (await page.goto(url)).securityDetails()).protocol.startsWith("TLS"));
    await waitForHealth(page, "Healthy");
    await searchOutcome(page, "order-1", "No ACL allows");
  },
};

(async () => {
  const browser = await chromium.launch({
    executablePath: execFileSync("which", ["chromium"], { encoding: "utf8" }).trim(),
    args: ["--disable-gpu", "--disable-quic", "--disable-background-networking", "--disable-component-update", "--disable-sync"],
  });
  try {
    await SCENARIOS[scenario](browser, ...scenarioArguments);
  } finally {
    await browser.close();
  }
})();
