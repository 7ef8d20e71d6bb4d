other (a regression: no backup is possible, where 0.4.0 makes one)

# A steady, slow upload fails as stalled

- **Promise:** docs/backup.md: a request fails only after three attempts "that each transfer nothing for 10 s". The journal rejects a timeout that a slow link cannot meet.
- **Trigger:** a nearby TCP relay (a sidecar, a tunnel or a throttling gateway) forwards each connection to the store at 250 kB/s without a pause, and an object has about 7 MB. No fault.
- **Cause:** `StallTimeoutClient` sees progress only when the kernel accepts bytes. The socket's buffers hold about 4 MB (`tcp_wmem`), so the last write returns over 10 s before the store has the body.
  Both the watchdog and `socketTimeout` then end the wait for the response. Every attempt does the same. Release 0.4.0 waited for 30 s.
- **Expected:** `backup create` succeeds.
- **Observed:** exit code 1 after 72 s: "The request has made no progress for 10000 ms (SDK Attempt Count: 3): Read timed out".
- **Repeats:** 2 of 2 on 46112e30. It passes at 400 kB/s and 2 MB/s (CONTROL=1), and release 0.4.0 passes at 250 kB/s in 32 s.
- **Possible fix:** after the body's last byte, allow at least the former 30 s, or a time that grows with the body's size.
- **Without a local relay:** over a veth pair with `tbf rate 1mbit latency 2s`, the send buffer grew to 2 MB, and the upload was restarted just before its end. `create` had not ended after 130 and 150 s (2 of 2). Release 0.4.0 took 61 s.
- **Fixed** by 876dd7b0 (30 s again): on 711d1863 the script and the veth case pass.
