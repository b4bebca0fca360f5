# A lost bound hides a rolled-back manifest

Recorded by the project when it designed [floors](../decisions/absent-objects.md).

**Symptom.** All nodes die after a checkpoint and a trim of the whole stream. The bucket then loses the stream's bound, and puts the shard's
previous manifest back. The next epoch started without a flushed write. The loss of a whole stream before its epoch's first checkpoint did the same.

**Cause.** The bound was the last object with the shard's floor, and a stream without objects looked like one that was never written.

**Fix.** Two objects already prove that an owner has flushed: the map, once its epoch is durable, and any manifest with a checkpoint that the owner made in its own epoch.
Its stream must then have a segment or a bound, or the shards that need it get `data_corrupt`. The map is checked before the stream is sealed, so that no seal takes a lost segment's slot.
The manifest covers the first epoch, which is durable without an entry. `backup` and `verify` share the manifest's check.

**Cost.** No request and no format change. The loss of such a bound alone now stops its shards until it is put back, as it already did after a clean stop.

**Rejected.** Each process could create its bound at its start. That adds a PUT to each start, and leaves an object for each start that never joins.
A first version checked the map only after the seal, and putting the missing objects back then repaired nothing.

**Limit.** An older bound beside an older manifest is a consistent earlier state, like the loss of a dead process's last segments. So is a first epoch that has lost its manifest, its tables and its stream.

**Tests.** `TestRolledBackManifestIsNoticedWithoutBound` and `TestLostStreamOfDurableEpochIsNoticed` in the simulator.
