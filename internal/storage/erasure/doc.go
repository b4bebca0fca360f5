// Package erasure decides when and how the bytes of deleted accounts leave a shard's tables. It starts no task.
//
// A deletion waits in a Schedule, so that many share one rewrite, and then needs a checkpoint. A Rewrite replaces
// the tables that hold its account. Progress tells when the replaced tables have been deleted too.
package erasure
