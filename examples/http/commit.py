"""Commits one order over HTTP. Usage: python3 commit.py ORDER_ID NODE_URL..."""

import http.client
import itertools
import json
import sys
import time
import urllib.error
import urllib.request


def post_commit(node_url, body):
    request = urllib.request.Request(
        f"{node_url}/v1/commit", json.dumps(body).encode(), {"Content-Type": "application/json"}
    )
    try:
        with urllib.request.urlopen(request, timeout=3) as response:
            return json.load(response)
    except urllib.error.HTTPError as error:
        # A proxy may send any status, so only the node's JSON fields count.
        result = json.load(error)
        if isinstance(result, dict) and result.get("malformed") is True:
            raise ValueError(f"The request is malformed: {result['message']}") from error
        if isinstance(result, dict) and result.get("outcome") == "ABORTED":
            return result
        raise


def commit_records(node_urls, key, records, timeout_seconds=30):
    """Returns COMMITTED, ABORTED or UNKNOWN in "outcome". The key makes every repetition safe."""
    deadline = time.monotonic() + timeout_seconds
    for node_url in itertools.cycle(node_urls):
        try:
            result = post_commit(node_url, {"key": key, "records": records})
        except (OSError, http.client.HTTPException, json.JSONDecodeError, UnicodeDecodeError) as error:
            # The order may have committed before the connection or a proxy failed.
            result = {"outcome": "UNKNOWN", "detail": str(error)}
        if result["outcome"] != "UNKNOWN" or time.monotonic() > deadline:
            return result
        time.sleep(0.2)


if __name__ == "__main__":
    order_id, *urls = sys.argv[1:]
    order = [{"topic": "orders", "key": order_id, "value": "2 x sku-7"}]
    print(json.dumps(commit_records(urls, order_id, order)))
