# The baseline

The tag `baseline` is commit `9675e0e`, the first version that ran the main job. Later versions are measured against it.

60 nodes, 4,096 shards and the stand-in at its default latency and limits ran on one virtual machine with 32 AMD EPYC vCPUs and
125 GiB, with the load generator. The stand-in was in memory. Values were 1 KiB and incompressible, under new keys, with Zipf 0.99
over 40 million accounts.

| Case | Result |
|---|---|
| 60,000 writes/s for 60 s | p50 0.76, p99 2.27, p99.9 6.2 ms; 59 PUT/s; 193 µs of CPU a write; no failure or wrong answer |
| 180,000 writes/s for 15 s, three runs | p99 9.1, 7.2 and 8.4 ms; 108 to 111 µs a write |
| SIGKILL of an owner | longest outage 0.42 s; all 299,165 writes read back |
| SIGKILL of the controller | 0.43 s; all 300,197 read back |
| SIGSTOP of an owner, SIGCONT later | 1.36 s; all 540,178 read back |
| SIGKILL of all nodes 5 s after the last write, restart with empty disks | ready in 11 s; all 294,180 writes present |

The same 60 s run on a machine that was also compiling and fuzzing (load average 87) had a p99 of 103 ms, half of which was the
generator's own delay. Latency figures from a shared machine say little, and we stopped using them.
