# A clone of a virtual machine proves its running original dead

**Found by** an independent model review of the code, and reproduced in the simulator. No real virtual machine was cloned.

**Symptom.** A process starts on a machine that was resumed from a memory snapshot of another. It has the original's node ID, address, boot ID and network namespace, so the controller
marked the healthy original dead at once, while that still held a lease.

**Fix, in part.** The proof is not applied while the member is responsive, since the kernel closes the connections of a process that has ended. Once it has been responsive for 2 s
despite the proof, the controller treats the clone as any other machine with that address: the original stays up while it reports, and is dead only 5 s after it is down.

**Cost.** A restart whose old connection was not seen to close waits up to 0.6 s longer.

**What remains.** An original that is cut off from the controller, or a controller that has just taken over, still accepts the proof. The original can serve stale reads for up to 4 s,
if its followers are cloned and cut off too.

| Attempt | Result |
|---|---|
| Treat every restart as a statement, which waits for the lease | Built. It closes the rest, but every restart of all nodes took 7 s instead of under 5, and `TestRepeatedRestartsUnderLoadAreWritableInTimeWithSlowPuts` took 16.8 s against its 15. Not kept |
| Require a reset of the old connection too | A clone with the same address resets it as well |
| Require a record of the predecessor on the local disk | Not built. A snapshot from after that process's start has the record, and a restart with an empty disk has none |

All that a new process can read was in the snapshot, so it cannot tell a restart from a clone. Only the first attempt is a fix, and it trades P5 after each restart for this case.

**Tests.** `TestCloneOfMachineDoesNotEndReachableProcess` and `TestEqualBootIDProvesNothingAboutResponsiveMember`. `TestCloneOfMachineWaitsForLeaseOfCutOffProcess` is expected to fail.
