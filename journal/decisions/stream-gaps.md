# Silent gaps in a consumer of the stream

`changes --cursor-file` replaced a symbolic link, and took an empty file for "now". It even created that empty file itself, to test the path. `--follow` retried forever against another cluster.

| Question | Options | Choice |
|---|---|---|
| An empty file | Start from now, which suits `mktemp`; from the start of the history; refuse | Refuse without `--since`. A truncated file and a new one look alike, and replaying 72 h is no safe default |
| Two consumers with one file | Allow; lock | Lock. Each would move the cursor past changes that the other has not printed |
| A power cut | Sync only the file; also its directory and the output | All three. A first cursor that vanishes means "now" |
| A node of another cluster | Fail at once; never; when an endpoint is foreign and a new dial of every node has failed | The last. Addresses of departed nodes are reused, and the state is not kept, so the client works again if its cluster returns |

Not solved: a cluster that starts on an earlier copy of its own bucket has the same ID, and reuses log indexes. A cursor holds no epochs, so it skips the new writes below its indexes. Adding them
needs a cursor format that the previous release's clients refuse, and comparing commit times would make the answer depend on clocks.
