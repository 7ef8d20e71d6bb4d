// Commits one order over HTTP. Usage: node commit.mjs ORDER_ID NODE_URL...
import { setTimeout as sleep } from "node:timers/promises";

async function postCommit(nodeUrl, body) {
  const cancellation = new AbortController();
  const timer = setTimeout(() => cancellation.abort(), 3000);
  let result;
  try {
    const response = await fetch(`${nodeUrl}/v1/commit`, {
      method: "POST",
      headers: { "Content-Type": "application/json" },
      body: JSON.stringify(body),
      signal: cancellation.signal,
    });
    result = await response.json();
  } catch (error) {
    // The order may have committed before the connection failed.
    return { outcome: "UNKNOWN", detail: error.message };
  } finally {
    clearTimeout(timer);
  }
  // A proxy may send any status, so only the node's JSON fields count.
  if (result?.malformed === true) {
    throw new Error(`The request is malformed: ${result.message}`);
  }
  return result?.outcome ? result : { outcome: "UNKNOWN", detail: JSON.stringify(result) };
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
