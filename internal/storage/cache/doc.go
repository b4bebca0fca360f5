// Package cache keeps decoded parts of tables in memory, and their stored bytes on a disposable disk.
//
// Tables are immutable and their IDs are never reused, so an entry is never stale: a reader asks only
// for the tables that its manifest names. It verifies what it gets from the disk against that
// manifest, so the files need no index, checksum or fsync of their own.
//
// The package has no goroutine, clock or randomness, so the simulator runs it unchanged. The event
// loop may call only the methods that say so, which take no lock. A nil *Cache stores nothing.
//
// # Cache files
//
// --cache-dir holds files named qshard-CLUSTER-SHARD-EPOCH-NUMBER-CHECKSUM-KIND.cache. CLUSTER is the
// xxHash64 of the cluster's ID and CHECKSUM is the table's in the manifest, both in hexadecimal. The
// files have no framing. KIND is:
//
//   - 0: the table's metadata.
//   - 1: all of its blocks.
//   - 2: some of its blocks, at their offsets in a sparse file.
//
// Every read is checked against the located checksums, and goes to the bucket if it fails. A starting
// node removes any other file that matches qshard-*.cache, and leaves the rest alone.
package cache
