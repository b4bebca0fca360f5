# A token with a scope read the whole change stream

Case `scoped-token-reads-whole-stream`, found by an independent model tester of access control.

**Symptom.** A write-only token for one prefix and collection read other accounts' retained writes, with one request on the binary port. Any token with
`read`, `write` or `changes` could.

**Cause.** `change.ParseRequest` lowered the count of positions to its `shardCount` argument. The authorization passed 65,535 and the feed the real count,
so they took different bytes for the filter. A run of zeros in the timelines' column could also be longer than the column, which let both readings end together.

**Options.** Passing the parsed request from the authorization to the core would change the interface that the simulator drives, for one of five
kinds of frame. It would also leave the decoders that truncate. Instead every parser is now a function of the bytes alone, and its other arguments can only refuse.

**Fix.** `codec.Decoder` has `ReadUvarintUpTo` and `ReadCountUpTo`, which fail. They replace each `min` on a count, a time or an offset, and each conversion of a varint to
a shard or an epoch, in requests, replies and stored objects. Only the documented caps on a reply's size and on a wait are still lowered: they select no data.
The search found two more faults. The authorization refused the last shard of 65,536, and a client took a section of 10,000 writes and a loss report for malformed.

**Tests.** `FuzzAuthorizedFrameStaysInScope` runs each frame that a scoped token may send on simulated nodes, and searches the replies for foreign values.
One of its seeds is this request, and fails with the earlier parser.
