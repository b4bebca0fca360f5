# Idle TLS clients exceeded the memory limit

Case `idle-tls-clients-exceed-memory`, found by an independent model tester of the TypeScript client and security.

**Symptom.** 7,900 clients that had each written 100 KB took a node of 256 MiB to 400 MiB.

**Cause.** A `tls.Conn` keeps its grown input buffer, which no budget counted. The limit of 8,000 clients did not depend on the memory.

**Fix.** All connections read through one buffer of the loop. Each keeps only an incomplete record, which counts as held memory and times out. In the test, an
idle client holds 7.9 KB instead of 53 KB, with the fixture's share. The case ends at 184 and 190 MiB. Nodes under 250 MiB take one client for each 32 KiB: one of 96 MiB took
3,069, at 71 MiB. Handshakes beyond one for each 256 KiB wait in the listener's queue.

crypto/tls has no interface for this, so the socket finds three private fields by reflection, and checks their types. If a Go release renames them, connections keep their own
buffers and the test fails. Not chosen: only lowering the limit. To keep idle clients within a tenth of its memory, a node would need 4 GiB for 8,000.

**Cost.** An incomplete record is copied twice for each read. What an idle client still holds has no reservation of its own.

**Tests.** `TestIdleClientKeepsNoInputBuffer`, `TestIncompleteTLSRecordTimesOut` and `TestClientLimitFollowsMemoryOfSmallNodes`.
