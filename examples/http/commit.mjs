// Commits one order over HTTP. Usage: node commit.mjs ORDER_ID NODE_URL...
import { setTimeout as sleep } from "node:timers/promises";

async function postCommit(nodeUrl, body) {
  const cancellation = new AbortController();
  const timer = setTimeout(() => cancellation.abort(), 3000);
  let response;
  try {
    response = await fetch(`${nodeUrl}/v1/commit`, {
      method: "POST",
      headers: { "Content-Type": "application/json" },
      body: JSON.stringify(body),
      signal: cancellation.signal,
    });
    if ([200, 202, 409].includes(response.status)) {
      return await response.json();
    }
  } catch (error) {
    // The order may have committed before the connection failed.
    return { outcome: "UNKNOWN", detail: error.message };
  } finally {
    clearTimeout(timer);
  }
  if ([400, 413].includes(response.status)) {
    throw new Error(`The request is malformed: ${response.status} ${await response.text()}`);
  }
  return { outcome: "UNKNOWN", detail: `A proxy answered with status ${response.status}` };
}

/** Returns COMMITTED, ABORTED or UNKNOWN in `outcome`. The key makes every repetition safe. */
async function commitRecords(nodeUrls, key, records, timeoutMs = 30000) {
  const deadline = performance.now() + timeoutMs;
  for (let attemptCount = 0; ; attemptCount++) {
    const result = await postCommit(nodeUrls[attemptCount % nodeUrls.length], { key, records });
    if (result.outcome !== "UNKNOWN" || performance.now() > deadline) {
      return result;
    }
    await sleep(200);
  }
}

const [orderId, ...nodeUrls] = process.argv.slice(2);
const order = [{ topic: "orders", key: orderId, value: "2 x sku-7" }];
console.log(JSON.stringify(await commitRecords(nodeUrls, orderId, order)));
