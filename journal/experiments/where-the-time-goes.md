# Where the time goes

## Question

One machine cannot run 65 nodes at 40,000 checkouts/s without the nodes competing for processors, and it has no real network. On separate machines:
which resource or wait sets the checkout's latency, what sets the highest rate, and does the storm's onset still cause refusals when each node has its own cores?
