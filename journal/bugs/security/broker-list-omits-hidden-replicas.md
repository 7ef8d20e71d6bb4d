# `broker list` omitted the replicas of hidden topics

- **Found by:** an independent tester of the operator's tools.
- **Account:** see [the common cause](../cluster/tools-answer-from-filtered-metadata.md).
