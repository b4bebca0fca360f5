package aged

import "io"

// The prices of S3 Standard.
const (
	dollarsPerWrite    = 0.005 / 1000
	dollarsPerRead     = 0.0004 / 1000
	dollarsPerGiBMonth = 0.023
	secondsPerMonth    = 730 * 3600
)

// bucketUsage keeps the first and the last of some samples of the stand-in's counts.
type bucketUsage struct{ first, last *interval }

func (u *bucketUsage) addSample(sample *interval) {
	if u.first == nil || sample.Time.Before(u.first.Time) {
		u.first = sample
	}
	if u.last == nil || sample.Time.After(u.last.Time) {
		u.last = sample
	}
}

// bucketRates are means for each second.
type bucketRates struct{ puts, lists, deletes, gets, throttled, readBytes, writtenBytes, storedBytes float64 }

func (r bucketRates) countWriteClass() float64 { return r.puts + r.lists + r.deletes }

// computeRates returns 0 seconds without two samples.
func (u *bucketUsage) computeRates() (rates bucketRates, seconds float64) {
	if u.first == u.last {
		return rates, 0
	}
	first, last, seconds := u.first.Bucket, u.last.Bucket, u.last.Time.Sub(u.first.Time).Seconds()
	getRate := func(count int64) float64 { return float64(count) / seconds }
	return bucketRates{
		puts: getRate(last.Put - first.Put), lists: getRate(last.List - first.List),
		deletes:      getRate(last.Delete - first.Delete),
		gets:         getRate(last.Get + last.Head - first.Get - first.Head),
		throttled:    getRate(last.Throttled - first.Throttled),
		writtenBytes: getRate(last.BytesIn - first.BytesIn),
		readBytes:    getRate(last.BytesOut - first.BytesOut),
		storedBytes:  getRate(last.StoredBytes - first.StoredBytes),
	}, seconds
}

// printSummary takes the number of reads that all generators have sent between the samples.
func (u *bucketUsage) printSummary(w io.Writer, readCount int64) {
	r, seconds := u.computeRates()
	if seconds == 0 {
		return
	}
	printLine(w, "  write-class: %.1f requests/s (%.1f PUT, %.1f LIST, %.1f DELETE), %.1f MB/s, $%.0f a month",
		r.countWriteClass(), r.puts, r.lists, r.deletes, r.writtenBytes/1e6,
		r.countWriteClass()*secondsPerMonth*dollarsPerWrite)
	printLine(w, "  GETs: %.0f/s, %.3f for 100 reads, %.0f MB/s, $%.0f a month; %.1f requests/s were throttled",
		r.gets, 100*r.gets*seconds/float64(readCount), r.readBytes/1e6,
		r.gets*secondsPerMonth*dollarsPerRead, r.throttled)
	printLine(w, "  stored: %.1f GB, growing by %.2f MB/s; a month of that growth costs $%.0f a month to keep",
		float64(u.last.Bucket.StoredBytes)/1e9, r.storedBytes/1e6,
		r.storedBytes*secondsPerMonth/(1<<30)*dollarsPerGiBMonth)
}
