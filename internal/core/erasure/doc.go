// Package erasure decides whether the bytes of a deleted account have left the bucket and the caches for good.
//
// Permits makes every PUT of users' data expire, unless its sender has read the map lately. Checker answers the
// queries: the shard's owner waits until earlier PUTs have expired, asks the controller for the members' watermarks,
// and then lists the bucket. journal/decisions/expiring-puts.md has the argument.
package erasure
