# Readers wait for slow transactions once the burst of deferrals is used up

Each round needs 2,000 deferrals, and its writes refill 220. The two event loops start with 4,096 each. Readers must pass the open transactions in all eight rounds.
