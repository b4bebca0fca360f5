// Package sim runs whole clusters of the production core on one thread, in virtual time, over a
// simulated network and bucket. A seed determines everything, so any failure can be replayed.
//
// The checkers see only what crosses a process's boundary: frames, replies and bucket requests.
// They run in every Cluster, whether RunSeed or a test's script drives it. See docs/internals/testing.md.
//
// # What a seed does
//
// It draws 3 to 9 nodes, 1 to 4 shards (rarely 16), racks, feeds, each node's commit policy,
// latencies, and limits so small that flush, checkpoint, compaction, garbage collection and
// backpressure all happen within seconds. Clients send puts, deletes, batches, conditions, account
// deletions and reads, retry under one request ID, and sometimes deliver an old copy late or call a
// former owner. Consumers of the change stream keep any prefix of a reply, pause, and resume from
// their cursor.
//
// Every seed has the first two phases and the last. It draws the others. Seeds from FirstBiasedSeed on
// favour the rare phases and the most demanding settings. Some seeds repeat one phase, and every fifth has
// one busy shard whose replicas keep ending while witnesses hold its last writes.
//
//   - Faults: 4 to 24 s of the faults below, aimed at a shard's participants, the controller or a
//     feed, at random times or at a step such as a log query, a hedge or a seal. What must hold: If
//     status says ready 5 s after the last fault began, any one node can be killed, and no shard waits
//     or loses a write.
//     A quarter of the seeds begin this phase with one of the sequences in sequences.go, which are
//     faults in a fixed order, with drawn targets and delays.
//   - Repair: All faults end. Each ended process is restarted or declared dead. What must hold: P5,
//     then ready.
//   - Start on a copy: A second run of the seed continues or restarts, also with fast clocks, and is
//     discarded. The first then starts on the bucket as it was. What must hold: No revision repeats, and
//     no condition or cursor of the discarded history is accepted.
//   - Silent nodes: One to five die silently, sometimes while the surviving follower lags. No operator
//     acts. What must hold: P5, except on the shards that the guarantees let wait.
//   - Cut-off owner: It stays paused, throttled, or cut off from its followers, the controller, all
//     nodes or the bucket. What must hold: P5.
//   - Isolated minority: It reaches only the bucket. What must hold: P5 on every shard.
//   - Death under a fault: The controller's bucket requests keep failing, the cluster stays split in halves,
//     or a restarted node cannot join. An owner is killed meanwhile. What must hold: P5 on every shard.
//   - Slow bucket: All PUTs or GETs take up to 2 s, and an owner ends meanwhile. What must hold: P5.
//   - Restarts: A rolling restart, rolling kills or a crash loop. What must hold: P5 from each step,
//     no loss, and then no node owns over 1.3 times its share, rounded up.
//   - Flood: One account exceeds its share of its shard, first while a replica fails and then
//     without a fault. What must hold: Every call gets a reply, and none of the second flood is refused
//     by the admission queue, at once or later.
//   - Erasure: An account is deleted, and sometimes a replica of its shard ends. What must hold: The
//     values of all deleted accounts leave the tables, and then the log, within their delays.
//   - Final erasure: Late PUTs and a stalled process keep a deleted account's values until the erasure
//     is reported. What must hold: The values never return.
//   - Quiet: No load. What must hold: Old segments, configurations and members go, and only the
//     controller's poll of the map remains.
//   - Copied bucket: Three nodes start on a copy. What must hold: They get no link to the cluster, and
//     exit.
//   - Emptied bucket: Every object is removed, then restored. What must hold: Within 30 s writes are
//     refused and status says why.
//   - Damaged object: One object of any kind is missing, corrupt, older, newer than the map or another
//     cluster's, with nodes running or stopped. It is restored later. What must hold: Within 30 s all
//     shards serve or status names the object. Other shards stay writable, and service returns after
//     the repair.
//   - Rolled-back map: The map loses its versions since before a flushed epoch. What must hold: Running
//     nodes notice it, no start succeeds, and a paused survivor commits nothing.
//   - Cold start: All processes are killed 5 s after the last write. They restart together or
//     staggered, sometimes on each other's addresses. What must hold: P5. Every account and the change
//     stream are read from the bucket alone.
//   - Auxiliary run: Most seeds end with a short run of another cluster, under one of the faults in auxiliaryRuns,
//     such as forked histories, lost versions of the map, large accounts, or a log that exceeds the memory. Some add a
//     standby, whose every entry is compared with its source's history, and end with a switchover or a promotion.
//
// One seed of 25 has only the repair, the following phases, the cold start and any auxiliary run. It keeps its
// cluster version, and may have an erasure delay of minutes.
//
//   - Continual deletions: They arrive more often than checkpoints end. What must hold: The erasure delay.
//   - Disturbed erasure: PUTs of tables or segments keep failing, a holder is evicted, a node returns with an
//     old disk, caches cannot follow the manifest, or the bucket ignores DELETEs or denies expiring PUTs. What
//     must hold: At each report the values are in no object, cache or unexpired PUT.
//   - Expired permits: No node can read the map. What must hold: Each acknowledged write is flushed.
//   - Late table: A PUT without an expiry follows the erasure by far. What must hold: A listing collects it.
//
// P5 means that each shard acknowledges a new write within 15 s. See availabilityProbe.checkDeadline for a node
// that is full on a slow bucket.
//
// # Faults
//
//   - Process: crash with or without resets, pause, clean stop, drain, reboot, restart at the same or another
//     endpoint, restart of all, a second process of a paused node, also at its address.
//   - Operator: true and false declarations of death, also of a majority; --declare-dead-after.
//   - Controller: epochs with arbitrary participants.
//   - Network: symmetric, one-way and partial partitions; resets that lose a suffix; lost, late and
//     repeated frames; full socket buffers; throttled links.
//   - Clock: one node off by up to a day, or several by up to 2 s.
//   - Disk: full; cache files corrupt, truncated, removed or exchanged.
//   - Bucket, for some nodes or all: errors, hangs, slow or lost replies, PUTs and DELETEs applied
//     late or twice, listings that are not snapshots.
//   - Lasting conditions, of which a seed draws a subset: a slow bucket, late flushes or maps, a partial
//     network for each epoch, and a fault after each new epoch, fetch or PUT of unknown outcome.
//
// # Checks
//
// The checkers rebuild each shard's log as a tree with one branch for each epoch, and evaluate it with
// their own model of an account.
//
//   - P1: Every epoch inherits each entry that a reply has relied on. The one exception needs all of:
//     the entry never reached a gap-free stream prefix or a table, all replicas that held it are dead,
//     so are its witnesses or the third replica, and a loss report covers it. A running process is
//     dead only by declaration. A holder that is neither paused nor sees a bucket fault has the entry
//     in the bucket within 5 s. No loss report appears unless two holders died without a clean seal.
//     An entry that its owner has called held is stored before its acknowledgement.
//   - P2: A read matches a version of its account that is no older than the last one revealed before
//     it arrived. Conditions and batches match the model. A request ID is in a log once, and a
//     position never names two entries. No owner answers a request that arrived after a later epoch
//     began, unless it was falsely declared dead.
//   - P3: A refused attempt leaves no entry. A reply reveals only entries that the configuration's
//     commit rule has committed. An owner without followers, or behind on its flushes, accepts no write.
//   - P4: Manifests and maps never go backward. A checkpoint is committed, and later epochs inherit
//     it. No seal, named table or uncheckpointed segment is deleted. No reply is data_corrupt unless
//     an object was damaged.
//   - Changes: Each change is a committed, flushed, whole entry that follows the consumer's last one.
//     A write is skipped only for a committed deletion of its account, and is never emitted after that
//     was acknowledged. Times never fall, and loss reports appear once.
//   - Past states: Each page of an export at a past time, and of the differences that a rollback
//     reads, matches the model.
//   - Expiry: An owner deletes only a present record that has expired, by the true time or two clocks. No result
//     or condition depends on one that has, and no import stores one whose expiry the log has passed.
//   - Erasure: Once the nodes report an erasure, no table or segment has an earlier value of the
//     account, and no later PUT stores one. That last part needs cluster version 5, and a bucket that
//     refuses expired PUTs. No PUT expires over a lifetime after a map that its sender lacks.
//   - Invariants: Each step of the safety argument holds when it is taken, whether or not a wrong answer
//     follows. A durable point is committed and stored; an answer has all that its sender acknowledged; an
//     epoch starts on enough answers; a result follows a confirmation and a lease; a process that may
//     hold a lease is not dead.
//   - Handover: A promoted shard without a loss report has each request that its source has answered, and the
//     source answers none that arrives later. No request of the source applies again.
//   - Memory: The log entries that are reachable from a process's core fit the sum of its limits.
//   - Other: No panic, livelock, malformed frame, second reply or unrequested exit.
//
// # Scripts
//
// A test can drive a cluster itself, with all checks running. controller_test.go has examples.
//
//	c := sim.NewCluster(sim.NewSettings(6), nil) // pass os.Stdout for a trace
//	defer c.Close()
//	c.RequireReady()
//	c.Execute(c.NewPut("account", "key", "value"))
//	c.GetFollowers(0)[0].CrashSilently()
//	c.GetOwner(0).CrashSilently()
//	rows := c.Execute(c.NewGet("account", "key")).GetRows()
//	err := c.Err() // the first violation
//
// The methods, by purpose:
//
//   - Time: RunFor, RunUntil, After, RequireReady, RequireWritable, RequireBalance, WatchMemory.
//   - State: GetOwner, GetFollowers, GetWitnesses, GetController, GetConfig, GetMap, GetStatus,
//     GetCheckpoint, ListKeys, Coverage.
//   - Calls: NewPut, NewGet, NewWrite, NewQuery, FindAccount; Execute (routes and retries), Send (one
//     attempt to one process), Wait, NewClient.
//   - Processes: Crash, CrashSilently, Pause, Resume, Stop, ResetConnections; Node.Restart,
//     Node.Reboot, Node.RestartAtNewAddress, Node.ClockOffset.
//   - Operator: DeclareDead, ForceDead, Drain, SendAdmin.
//   - Objects: GetObject, SetObject, RemoveObject, RestoreObjects, SnapshotBucket.
//   - Partitions: Partition, PartitionOneWay, Isolate, then Heal.
//   - Single frames and requests: InterceptFrames and InterceptRequests choose Pass, Drop, Hold or
//     Duplicate, and for requests also HoldReply, LoseReply, ApplyLate or Hang; then Rule.Release and
//     Rule.Remove.
package sim
