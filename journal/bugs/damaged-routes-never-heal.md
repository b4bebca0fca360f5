# A client kept damaged routes, or a damaged cluster ID

Case `damaged-routes-never-heal`, found by an independent model tester of the clients.

**Symptom.** Without TLS, a proxy flipped one bit, once. In a shard's owner, the shard stayed unwritable for that client. In the map version, the
client followed no failover. In the welcome's cluster ID, a valid cursor got `cursor_expired`. Both clients had it.

**Cause.** Routes were [exempt from their checksum](client-frames-lack-checksum.md), for proxies that translate addresses. The client stored the node's
digest with the damaged content, so every later subscription was answered "unchanged". The handshake had no checksum.

**Fix.** Routes with a wrong checksum close the connection like any frame, and are accepted only when the same bytes arrive again, from any node.
Translation repeats, and damage does not. Hello and welcome end with a `crc32c` member, also between peers. Earlier releases ignore it.

**Rejected.** A checksum that skips the addresses keeps a damaged address for good. Using unverified routes with version 0 trusts a damaged shard count.

**Cost.** About 20 bytes in each handshake message. Behind a translating proxy, one reconnection at the start and for each new address.

**Limit.** A fault that changes the same routes twice in the same way looks like translation.

**Tests.** `TestDamagedRoutesEndTheConnection`, `TestTranslatedRoutesAreAdoptedOnceTheyRepeat`, `TestFlippedBitChangesNoWelcome`, and `damage.test.ts`.

**Later.** The exemption for repeated bytes is gone. A stuck bit in a switch's buffer repeats too, and the only proxy that needed it was a test's, which changed frames without
their checksums. `TestRepeatedlyDamagedRoutesAreNeverAdopted` replaces the test of translation.
