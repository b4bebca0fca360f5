# The whole bill

## Problem

The documents priced only the bucket, at about $2,000 a month, and called that cheap. An operator also pays for machines, and for each byte that crosses a zone.

## Measured bytes

Twelve nodes with 816 shards ran on one machine, with 1,000 writes/s each from `qshard bench --no-manual-polling`, without TLS. Half of the reads get a record, and half list the newest 10.
The bytes are the kernel's counts for each socket over 9 s, plus 52 for each segment, divided by the writes. Each row is one run.

| Value | Reads for a write | Among nodes | Requests | Replies |
|---|---|---|---|---|
| 1,024 B | 0 | 2,872 | 1,189 | 84 |
| 250 B | 0 | 1,280 | 413 | 83 |
| 1,024 B | 2 | 3,406 | 1,428 | 6,699 |
| 250 B | 2 | 1,723 | 635 | 2,703 |

Beyond the two copies of its value, a write costs about 800 B among nodes, and a read about 250 B for its confirmation. At this rate few messages share a packet.
The accounts were new, so many pages had fewer than 10 records: full pages would raise the replies.

## Assumptions

| | |
|---|---|
| Traffic | $0.02 a GB between zones, for both ends. All bytes among nodes cross one, and two thirds of those with clients |
| Tables | 115 B for a record of the aged data set; 1,024 B for an incompressible one, before metadata |
| Disks | 2.5 times a working set of 14%. That share was measured with 4,000 records an account, which 40 million accounts have after a month. It should be lower after a year, and was not measured then |
| Machines | $0.4746, $0.904 and $2.712 an hour. These prices are from public copies of the price list |
| Storage | $0.023, $0.022 and $0.021 a GiB, by tier |

The guess was that the PUTs of the log would be the largest item after the machines. They are 2% of the smallest bill, and traffic is half of it.
Reads from a follower in the client's zone would remove most of the clients' share, but need that follower's cache and a confirmation of their own. They are not built.
