# A name server outage stopped flushes to a healthy bucket

A lead of an independent model tester of the core.

**Symptom.** The bucket had a host name, and both name servers were silent for 90 s. A node's unflushed age reached 85 s, and 80 of 5,280 writes failed.

**Cause.** A routine hedge closes the idle connections, and each new one needed a look-up.

**Fix.** If no name server has answered after 100 ms, a dial uses the IP address of the host's last connection. Every dial still resolves the name, and an answer without that address discards it.
The same run now reaches an age of 1.4 s, and none of 6,504 writes fails. Keeping the idle connections was rejected: they [may be dead](bucket-scheduler.md).

**Cost.** If the name moves while look-ups are slow, a connection that is opened before the first answer goes to the old address, and is used like an older one. TLS still verifies the name.

**Not changed.** A process that has never resolved the name has a bucket outage.

**Test.** `TestBucketIsRedialedWhileNameServersFail`.
