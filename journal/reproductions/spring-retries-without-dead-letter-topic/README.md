# A Spring listener without transactions retries forever if its dead-letter topic is missing

The listener sends a record and fails. The starter must stop its container, instead of repeating that send without a limit.
