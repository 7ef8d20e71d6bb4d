# `recover --import-node` refuses a node that is also a controller

Three nodes have both roles. A recovery excludes the only surviving disk with an order, and a second one imports it.
The order's record must then be served, and its key, which the recovery has lost, must not come back. [The bug's file](../../bugs/recovery/import-refuses-controller.md) has the fix.
