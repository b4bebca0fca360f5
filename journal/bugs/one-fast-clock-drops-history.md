# One fast clock dropped a shard's history

**Found by** an independent model tester of the core.

**Symptom.** An owner whose clock was further ahead than the retention was cut off from its peers, but not from the bucket. Afterwards,
times and cursors well within the retention gave `cursor_expired`, for good.

**Cause.** The cluster's time was the median of the clocks that a node heard at that moment. An isolated node heard only its own, and
stored manifests without the history that this time had expired.

The same time had other lasting effects. Until the first heartbeat of a new connection it could give a commit time, which never falls. With one of
three nodes down, one slow clock decided. A node that had just started gave its own clock to a new change cursor, which then began in the future.

**Fix.** A node keeps the last time that a second clock has confirmed, and advances it by its monotonic clock. That time stands while it hears no
peer, and breaks a tie between two. A node that has never had a second clock expires no history, and answers requests for changes with `unavailable`.

The other uses lose nothing by a wrong time: an expired segment's entries are relocated, and a forgotten request ID is refused.

**Cost.** None that was measured. [Two wrong clocks](two-fast-clocks-drop-history.md) needed a further fix.

**Tests.** `TestIsolatedOwnerWithFastClockKeepsHistory` and `TestNodeWithUnconfirmedClockGivesCursorNoTime` in the simulator,
`TestClusterTimeSurvivesLossOfPeers` and `TestUnconfirmedTimeExpiresNoHistory`.
