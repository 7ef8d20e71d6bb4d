package io.verdict.server.raft.core;

/** What a replica does in its current term. Every role ends with its term. */
sealed interface Role permits Role.Leaderless, Follower, Takeover, Leader {
  /** The replica knows of no leader in this term. */
  enum Leaderless implements Role {
    INSTANCE
  }
}
