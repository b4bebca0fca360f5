# What an erasure must find

## A deleted account returned

Two simulator seeds in 24,000 exported a deleted account, with no records and an old revision. The first guess, that an older run kept
the account row, was wrong. A table of heads had the row of a continued account whose records there were all tombstones, which heads drop.
The row was then before the table's first key. The erasure selects tables by their bounds, and the next refresh read the row again.

The builder now writes a continued account only with one of its rows. Making the erasure read every table would have hidden the cause.

The model test had passed 2,500 seeds, because it needed the stray row, a deletion, an erasure, a refresh and a read in that order. It now
checks the account rows of every committed manifest. Without the fix, 6 of its 60 default seeds fail; with it, 3,000 pass.

## An erasure was never reported

With a restart every 15 s, 32 of 32 deletions were still pending after 102 s at an `--erasure-delay` of 90 s. Any segment of any stopped process counted.

| Option | Verdict |
|---|---|
| Skip a stream whose floor has passed the deletion | wrong: a floor rises before the segments are deleted |
| Skip processes that joined later | a rolling restart stops only earlier ones |
| Read all segments | exact, but a whole stream for each poll |
| Each segment lists each shard's lowest stored index | chosen: about 5 bytes for each shard of the node, and two more GETs for each stopped stream in a poll |

## Moves postponed erasure from the log

On 60 machines under faults, with a `--checkpoint-age` of 90 s, erasure took up to 382 s. Each new owner restarted the checkpoint's age, and
one old entry of any shard keeps a segment. The age now counts from the commit time. A dead process's stream is still collected only as a whole,
which can add one more `--checkpoint-age`.
