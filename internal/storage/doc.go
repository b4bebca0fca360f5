// Package storage holds the records of the shards that a node owns.
//
// A shard's state is its manifest's tables, overlaid with memtables that index the log entries
// after them. Three kinds of job change the tables, each by writing new ones and then swapping the
// manifest: a checkpoint writes frozen memtables as a run, a compaction merges adjacent runs or intervals,
// and an erasure rewrites the tables that hold a deleted account. Package pipeline writes the tables, and
// package integrity checks what is stored.
//
// Only this package changes a shard. The packages that serve requests see it through reads.Store:
//
//   - evaluation: whether a write is a duplicate, whether its conditions hold, and what its adds and appends put.
//   - reads: queries about the current state, and exports.
//   - changelog: changes, and queries about the past.
//
// Package erasure schedules and plans erasures, and package garbage deletes replaced tables.
//
// All methods belong to the node's event loop, and none blocks. Tasks see only immutable values:
// manifests, frozen memtables and detached views. See package task for the rules that keep the
// engine deterministic in the simulator.
//
// # Jobs
//
//   - Checkpoint: under memory pressure; at 48 MiB of memtables; when a follower cannot
//     fill its gap; once in each --checkpoint-age; when all memtables together exceed
//     Config.MaxLogBytes; after 30 s without a write on the node. The two limits of the node start none that
//     is small beside the shard's backlog of merges; see backlogFactor.
//   - Merge of adjacent runs: when the result is 3.5 times the largest of them, or above 16 runs. A run of 16 GiB
//     is sealed: it is no input, and does not count.
//   - Merge for reads: when the misses of the memory cache repay it; see compaction.Policy.SelectRunsForReads.
//   - Merge of all runs: at an estimated 40% of garbage, or 12% once the shard is idle.
//   - Merge of the runs of an earlier format than the cluster version allows: once.
//   - Removal of an earlier release's heads: with the first commit, or when merges begin.
//   - Merge of the history's intervals: once, into tables by key range, when no further one can join them;
//     and repeatedly while the histories in the node's manifests take over an eighth of Config.MemtableLimitBytes.
//   - Erasure: the tables with a deleted account are rewritten without it: a quarter of
//     --erasure-delay after the deletion; at once when idle or after a takeover.
//   - Expired records are deleted: when a request meets one, and by a sweep each second; see expirysweep.go.
//   - History expires: with the first commit after --history-retention, and at most a sixteenth of
//     that later.
//   - Replaced tables are deleted: within 30 s, in one request for the node; an export keeps those
//     that it reads.
//   - Tables are listed, and orphans deleted: before a new owner's first commit, after a failed job,
//     after an erasure on a shard that was taken over, and every 6 hours.
//
// A write's age counts from its commit, also under a new owner, which waits at most a twentieth of
// --checkpoint-age with an overdue checkpoint.
//
// Merges and erasures share a pipeline.Window of 64 MiB, which a backlog widens to a third of
// Config.MemtableLimitBytes. A new owner first waits a twentieth of --checkpoint-age. A merge records its
// progress in the manifest after 64 tables of input or 30 s, and the next owner continues from there. Reads use
// the input runs until the last key range, so the bucket holds both meanwhile. A shard's checkpoints wait while
// it has 96 runs that merges can take, and one is running.
//
// An erasure ends the current key range of each merge. Later checkpoints are merged beside it, and merges keep
// a quarter of the window, or three while a shard nears a stall. It rewrites runs, unfinished merges and
// history in one commit, or in parts if an earlier owner has left it unfinished.
// It finds the tables by their bounds, which cover every account row. It needs a working
// bucket and intact tables; merges go on while a damaged one blocks it. It is listed as a failure once it is
// later than --erasure-delay. A stale owner that writes a table after the next owner's listing and then dies
// leaves an orphan until the next listing.
//
// A commit first stores a new manifest.TableList if it has replaced a listed table, or the large runs have
// Config.MinListedTableCount that are not listed. It stores a mirror beside it, from which a load recovers a lost
// list. The old list is garbage like a replaced table.
//
// Before a DELETE of tables that a manifest has named, the owner stores a manifest.Marker and confirms the manifest.
//
// Before each swap, the manifest is decoded again and compared with its predecessor. An invalid one
// fails its job, and is not stored.
//
// # History
//
// Each write has a commit time, in microseconds. It is the owner's clock, or the cluster's median if
// the two differ by over a second, and it never falls within a shard. It selects what since and --at
// mean, and no promise depends on it.
//
//   - Changes of the last minutes: memtables, and the last 10 s of each checkpoint. Cost: no request.
//   - Older changes: the tables of each checkpoint, which stay in the manifest for
//     --history-retention. Cost: two GETs a table, unless it is on disk.
//   - An account at a past time: its current rows, and the versions that merges keep for the
//     retention. Cost: about that of an export.
//
// History adds no PUT to a checkpoint or a merge of runs, except for an account that spans tables or has over 4
// MiB of replaced versions in one. It adds one compressed copy of the retention's writes to the bucket, and
// rewrites that once. Erasing an account reads the metadata of every retained table, and rewrites each that has
// one of its writes.
package storage
