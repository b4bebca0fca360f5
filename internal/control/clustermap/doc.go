// Package clustermap defines the cluster map: the record in the bucket of which processes exist and which of
// them hold each shard. See store_numbered.go for how a version is committed.
//
// # Stored format
//
// The map is an envelope (docs/internals/formats.md) around a zstd frame of at most 64 MiB when decoded.
//
//	map     = cluster_id bytes, version u64, controller u64, flags u8, created_ms i64**, epoch_time_ms i64**,
//	          [list<skip>**], [list<timeline>***],
//	          list<quorum>***, list<drained_node_id bytes>***, [requests****], [stopped_for bytes***], [source***],
//	          list<member>, list<shard>, list<loss>, [origin****], target*
//	source  = cluster_id bytes, is_promoted bool, list<endpoint bytes>
//	requests = horizon_ms i64, list<16 bytes of a request ID, is_refused bool>
//	skip    = after_epoch u32, next_epoch u32
//	timeline = first_epoch u32, id u64
//	quorum  = last_version u64, majority varint, list<incarnation u64>
//	member  = incarnation u64, node_id bytes, rack bytes, feed bytes, address bytes, endpoint bytes,
//	          build_version bytes, kernel_id bytes***, capacity***, state u8, is_draining bool,
//	          is_decommissioned bool, is_collected bool, member_flags u8*
//	capacity = processor_count varint, memory_bytes varint, disk_bytes varint, weight varint
//	shard   = durable_epoch varint, list<config>
//	config  = epoch varint, is_active bool, owner varint, 2 x follower varint, 3 x witness varint,
//	          3 x learner varint*, next_owner varint*
//	loss    = shard varint, epoch varint, last_recovered position, unix_time_ms i64, is_acknowledged bool*,
//	          follows_dropped bool*
//	target  = list<node>; unless that is empty, shard count x (copyset varint, owner varint)
//	node    = node_id bytes, rack bytes, feed bytes, weight varint***, 3 x (replica varint, witness varint)
//	origin  = only in a restored cluster: cluster_id bytes; unless that is empty, restore_time_ms i64, and
//	          shard count x (end_epoch varint, end_index varint)
//
// The fields follow these rules:
//
//   - The envelope's version is the cluster version. Version 2 added the fields with *, version 3
//     those with **, version 5 those with ***, and version 6 those with ****.
//   - flags has 1 for the in-sync policy, 2 if the skips are present, 4 if the timelines are, 8 for a
//     restored cluster, 16 for a stopped one, 32 if the source is present, and 64 if the requests are.
//     In version 2, list<skip> and the epoch time are instead the content of a skippable frame before the zstd frame.
//   - Requests are sorted by ID.
//   - member_flags has 1 for a quarantined member and, from version 5 on, 2 for a degraded one.
//   - build_version is a result of clusterversion.TagBuild.
//   - state is 0 for up, 1 for down and 2 for dead. controller is an incarnation.
//   - Members are sorted by node ID, then by order of joining. Configurations are sorted by epoch, and
//     losses by shard, then epoch.
//   - A participant of a configuration is its index in the members plus 1, or 0 for an unused slot. A
//     configuration uses the in-sync policy exactly when its first witness is set.
//   - The target is where shards belong when all nodes are up. Each node has one copyset, whose
//     replicas and witnesses are indexes in the nodes plus 1.
//   - There are 1 to 65,536 shards. An account's shard is the XXH64 of its name, with seed 0, modulo
//     that count.
package clustermap
