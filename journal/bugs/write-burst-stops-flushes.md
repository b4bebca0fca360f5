# A burst of writes stopped the flushes

An independent model tester who followed other systems' bug reports found `write-burst-stops-flushes`. For 8 s, clients wrote three times what six nodes' shared 50 Mbit/s
to the bucket carried. Acknowledged writes stayed unflushed for 42 to over 190 s.

## Causes and fixes

1. **A PUT counted progress only when the socket took bytes.** A body that was draining from the buffer was duplicated every 2 s, and cancelled after 8 s. On Linux,
   bytes that the peer acknowledges now count, from `TCP_INFO`.
2. **A cancelled socket went on sending.** It is now reset if it has pending bytes.
3. **A node accepted writes for 4 s, whatever its link carried.** Followers flush what their owner has not, so each of those crossed the link three times. A node now refuses writes while a flush
   that is moving data had sent less than half after 1.5 s. At that rate it would refuse them 1.5 s later anyway.

| Build | Acknowledged writes in a burst | Time from its end until all writes succeed |
|---|---|---|
| 1 and 2 | 57,000 to 65,000 | 31 s, and twice over 35 s. The link carried no duplicates, but three replicas' segments and then checkpoints |
| 1 and 2, and followers wait while their own PUT is overdue | 55,000 to 64,000 | 27 s, and twice over 35 s. Dropped: the delayed flushes came as a second wave |
| 1 to 3 | 39,000 to 45,000 | 22, 21 and 16 s |

## Cost and limits

A full link refuses writes sooner. A proxy that buffers a whole body hides its progress, as do other systems than Linux. Writes that a burst has had acknowledged still take longer than 5 s on such a link.

## Tests

`TestPutOutlastsTheTimeoutWhileItsSocketDrains`, `TestCancelledPutStopsSending`, `TestUploadThatProgressesIsNeitherDuplicatedNorCancelled`,
`TestOnlyASlowUploadThatProgressesIsReportedAsLate`, `TestLateUploadRefusesWritesUntilItIsStored`.
