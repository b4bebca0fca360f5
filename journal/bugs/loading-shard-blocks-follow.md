# A shard that waited for the bucket stopped a follower on all other nodes' shards

Case `loading-shard-blocks-follow`, found by an independent model tester.

**Symptom.** `changes --follow` was behind on one shard, and GETs hung. For over 30 s it printed no write of other nodes' shards, and no error.

**Cause.** An empty page stays open while a shard is loading, but the owners that had caught up were polled only until the page's wait ended.

**Fix.** Both clients keep polling them for as long as a shard is loading. The case's write is now printed after 3.5 s, of which 2 s are a page's usual wait for a load.

**Cost.** A long poll to each such owner while an empty page waits for the bucket.

**Tests.** `TestLoadingShardDelaysNoLaterChangeOfOtherNode`, and in TypeScript "a shard that is loading delays no later change of another node".
