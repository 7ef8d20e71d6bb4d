# A controller that ran through a restore published abandoned metadata

See [the account of its cause](late-brokers-acknowledge-lost-writes.md).
