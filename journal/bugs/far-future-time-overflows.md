# A time in the far future changed its meaning

Cases `application-cases go-expiry-overflow` and `ts-backfill-expiry`, found by an independent model tester that built a service from the manual.

**Symptom.** A Go put with the highest `time.Time` as "never" deleted the record. A TypeScript backfill with the year 9999 stored the year 2255.

**Cause.** `UnixMilli` overflowed, and `max` made the result 1. `UnixMicro` did the same to `Since` and `At`, which then meant the beginning of time.
TypeScript lowered microseconds to the highest safe integer.

**Fix.** `record.ConvertTime` compares before it converts, and all times of the Go client pass it. An expiry after the year 9999 is then refused like any other.
TypeScript converts with `bigint`, and refuses a time after that year. There is no cost.

**Tests.** `TestInvalidCallsAreNotSent`, `TestConvertTimeKeepsTheOrder`, and `time.test.ts`.
