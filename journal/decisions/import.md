# Bulk import

## Problem

An import must keep each account's order, run in bounded memory, and leave room for live traffic.
With one write in flight for each account, an account of a million records costs a million round
trips unless its lines are batched. But a node applies a write without interruption, so a large
batch delays every other request on that node.

## Batch size

300,000 records of 200 bytes went into one account, on six nodes and 4,096 shards with the stand-in
at its defaults. Meanwhile `qshard bench --rate 2000 --duration 2s` wrote to other accounts. The
sizes alternated in three rounds. The machine was busy with other work (load average 31 to 67 on
32 cores), so the latencies are noisy.

| Lines in a write | Records a second | Live p99, ms | Live maximum, ms |
|---|---|---|---|
| no import | | 2.1, 2.9, 4.1 | 5.1, 6.2, 8.7 |
| 16 | 28,000, 34,000, 33,000 | 5.0, 3.5, 4.7 | 12.0, 6.8, 8.1 |
| **128** | 157,000, 143,000, 152,000 | 2.9, 4.3, 4.9 | 8.8, 7.5, 9.2 |
| 1,000 | 178,000, 164,000, 147,000 | 3.1, 5.5, 5.2 | 14.8, 9.8, 14.8 |

The limit of 1,000 operations gains at most 15% over 128, and had the higher live p99 and maximum
in every round. So a batch has at most 128 lines or 128 KiB. Nothing waits for a batch to fill: it
grows only while its predecessor is in flight or all writers are busy.

One run each, with 128: a million records in one account took 6.4 s and 70 MiB of RSS, and exported
equal in 6.4 s and 26 MiB. 300,000 accounts of one record each took 4.4 s and 98 MiB. Parsing a
550-byte event takes 2.6 µs. It was later [made parallel](../measurements/interfaces.md), for large records.

## Other choices

- **Two lines with one key in a batch**: the later replaces the earlier. Ending the batch there would
  make a file that rewrites one key as slow as no batching. The write is atomic, so no reader could
  have seen the earlier value.
- **The decoder** is `go-json-experiment/json`. `encoding/json` replaces invalid UTF-8 with U+FFFD,
  matches member names in any case and takes the last duplicate, each of which alters data silently.
- **Backpressure**: the client's own retries end with the request's timeout, and a timeout that falls
  during an attempt gives `outcome_unknown`. The importer therefore asks the client to fail fast, and
  backs off itself from 50 ms to 2 s. That is longer than the client's 500 ms, so applications get
  freed buffer space first.
- **An unknown outcome ends the import.** Repeating the write under a new ID could let the first
  attempt apply after the account's next batch.
- **A bad line stops the import** once all earlier lines are acknowledged. Continuing by default would
  apply an account's later lines without an earlier one.

## Input variants

96 variants of two small files were imported (encodings, line endings, blank lines, reordered
members, edited text and so on). 14 were refused with a line number: CR-only line endings, a JSON
array, comments, Markdown fences, trailing commas, NaN, and a missing or null value. Wherever the
stored records differed, the variant had changed a name or a value, which are stored verbatim.
