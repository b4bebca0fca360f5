// Package reads answers queries about the shards that a node owns. It decides what runs on the event loop and what
// in a task, and holds the snapshots of exports. Package reader produces the pages.
//
// It changes no shard, and sees one only through Store. All methods belong to the event loop, except the lookup
// of a DetachedRead, which reads a view that the loop has fixed.
//
// # Deleted records
//
// Tombstones stay in the tables until a merge reaches the oldest run. A list that meets 128 in a row
// records their range as an empty range, and later lists skip it in either direction. One list of an account
// records at a time, while the others wait for its result; if it times out, the next resumes where it
// ended. A put splits an empty range. An account has at most 128, and the node keeps those of the most
// recently read accounts, in an eighth of the reads' memory limit.
//
// # Expired records
//
// A request that uses an account's revision must follow the deletes of all its expired records. Unless the loop can
// see that there are none, the request waits for the account's expiryIndex, which one search fills and each write
// updates.
//
// # Bounds of a read
//
//   - A read on the event loop: 2,048 rows or 2 MiB from memory, of which 384 KiB may be decoded from
//     the page cache. It waits for no lock and no disk. Otherwise it runs in a task.
//   - Reads in tasks: Just under half as many as there are processors, and at least two, compute at a
//     time, in turns of 2,048 rows. 32 use the disk.
//   - A read's life: It ends when its caller cancels it, its timeout passes, its connection closes or
//     its shard moves. A client that sends no timeout gets 10 s.
//   - Retired memtables that tasks refer to: They count against the memtable limit. See pinSet.
//   - Reads from the bucket: A third of the pending reads and three quarters of their memory. One is
//     refused with unavailable after waiting 1 s for the bucket's rate limit, and at once if others
//     have waited 0.5 s.
package reads
