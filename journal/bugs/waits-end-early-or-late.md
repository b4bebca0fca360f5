# Waits end early or late

Found by independent model testers of the clients and of the record of their requests.

| Case | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| `waiting-read-never-redials` | After a reset, an idle Go client's wait returned 36 s late | The dispatcher dialed again only for calls that need a prompt reply | It dials for any call of the link | `TestIdleClientDialsAgainForWait` |
| No script | A wait that an idle Go client began after its source was killed never reached the promoted standby. The test of all calls showed it, with a promotion in place of the switchover | Only silence started a search for routes, and a wait causes none | A failed dial for a wait starts one too | `TestWaitOfIdleClientFindsThePromotedStandby` |
| `stopping-node-ends-wait-early` | A node that stopped answered 200 or 404, as if the wait had passed | It replaced the wait by a plain read | It answers 503 | `TestShutdownRefusesWaitingRead` |
| `ts-long-poll-restarts-wait` | After a node's stop, a TypeScript long poll failed at its deadline | Each attempt repeated the first one's body, with the whole wait | Each attempt encodes the wait that remains | "a retry asks only for the wait that remains" |
| No script | A cancelled wait said that a healthy node "has not replied" | One message served all pending calls | It says that the node still held the call, unless the node is silent | `TestCanceledWaitDoesNotBlameHealthyNode` |

**Option.** A stopping node could hold its waits to their end, but that would delay each stop by up to a minute.

**Cost.** An HTTP caller must repeat a waiting read after a 503, as it must any other request.
