# A name server outage stops flushes to a healthy bucket

A lead of an independent model tester of the core. It [cannot be fixed safely](../decisions/one-resolver.md#the-bucket).

**Symptom.** The bucket had a host name, and both name servers were silent for 90 s. A node's unflushed age reached 85 s, and 80 of 5,280 writes failed.

**Cause.** A routine hedge closes the idle connections, and each new one needed a look-up.

**Failed attempt.** In commit 836e4a33, a dial used the IP address of the host's last connection if no name server had answered after 100 ms. The same run then reached an age of 1.4 s, and no write failed.
But that lost data. An independent model tester of the fix moved the name, and gave the old address to another S3 server, which got the flushes (case `moved-bucket-flushes-to-old-address`).
Limiting it to HTTPS was built too, and is not enough if both servers have a certificate for the name. So it was undone.

**Rejected.** Keeping the idle connections: they [may be dead](../decisions/bucket-scheduler.md).

**Test.** `TestBucketIsNotDialedAtEarlierAddress` keeps that attempt out.
