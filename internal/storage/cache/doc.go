// Package cache keeps decoded parts of tables in memory, and their stored bytes on a disposable disk.
//
// Tables are immutable and their IDs are never reused, so an entry is never stale: a reader asks only
// for the tables that its manifest names. It verifies what it gets from the disk against that
// manifest, so the files need no index, checksum or fsync of their own.
//
// The disk holds tables in chunks. One order of priorities (priority.go) decides which: the fill works
// down it (fill.go), and eviction works up it (space.go). Claims (catalog.go) say which tables count.
// A chunk's priority follows from its table's role and age, its section (layout.go), and its reads (heat.go), which
// the output of a merge inherits (inheritance.go). The working set is the metadata, the hot sections, and the chunks
// that are read often. The fill takes it first, and a planned move waits only for that.
//
// No regular cost follows the number of tables. Only a table with a file or with heat has an entry (entry.go), whose
// chunks are run-length encoded (chunk.go). Each change updates the totals and queues (totals.go), and a read of
// stored chunks takes no lock (concurrent.go).
//
// Only a real directory (filesystem.go, stall.go) has goroutines or a clock, so the simulator runs the rest unchanged.
// The event loop may call only the methods that say so, which never wait. A nil *Cache stores nothing.
//
// # Cache files
//
// --cache-dir holds one file for each table, named qshard-CLUSTER-SHARD-EPOCH-NUMBER-CHECKSUM-SIZEb.cache.
// CLUSTER is the xxHash64 of the cluster's ID and CHECKSUM is the table's in the manifest, both in
// hexadecimal. A file is the table's object without its footer, with holes for the absent chunks, so the
// file system's own map of holes is the only index that a restart needs.
//
// Every read is checked against the located checksums, and goes to the bucket if it fails. A starting
// node removes any other file that matches qshard-*.cache, and leaves the rest alone.
package cache
