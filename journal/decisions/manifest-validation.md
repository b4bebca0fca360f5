# Validating a manifest before its swap

**Problem.** The manifest is a shard's only index, and each swap replaces it. A bug once started a merge of runs that an unfinished merge had, which
the decoder refuses. Storing such a manifest would make the shard unreadable for its next owner. One that merely omits a table is worse, because
collection then deletes the table.

| Option | Verdict |
|---|---|
| Assertions in each job's edit | They check what their author thought of, and miss a combination of two jobs in one swap. |
| Keep earlier manifests | One more PUT a commit, and the omitted table is still deleted. |
| Decode the encoded bytes | Guarantees that the next owner can open it, but accepts a lost table. |
| **Decode, and compare with the predecessor and the jobs** | Counters may not fall, nothing lies beyond the checkpoint, each table is stored and named once, and a table leaves the runs only as a job's input. |

The check runs in the swap's task, not on the event loop. If several jobs share an invalid manifest they are repeated one at a time, so a
broken merge cannot stop checkpoints. A check that only fails a job would hide bugs from tests, so `Stats.InvalidManifestCount` fails every storage test.
