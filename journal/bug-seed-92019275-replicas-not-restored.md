# One simulated cluster does not restore all replicas in time (open)

- **Found by:** the simulator, at 26c69d3f.
- **Showed:** `verdict simulate --seed 92019275 --seeds 1` times out after 25 s while it waits until all replicas are restored. It repeats.
- **Cause:** not examined. The seed passes at 48e58456, which proves little, since a change of the code changes its history.
- **Fix and test:** none.
