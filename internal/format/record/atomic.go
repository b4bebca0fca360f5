package record

import (
	"cmp"

	"github.com/wuhollow/qshard/internal/format/codec"
)

const (
	// MaxAtomicReadCount bounds the reads of a QueryAtomic.
	MaxAtomicReadCount = 1000
	// MaxAtomicPageBytes bounds the encoded results of a QueryAtomic. It fits any single page.
	MaxAtomicPageBytes = 5 << 20
)

// AppendAtomicRead appends a QueryRecord or a QueryRecords to the Key of a QueryAtomic, which has the account.
func AppendAtomicRead(dst []byte, read Query) []byte {
	read.Account, read.Timeout = nil, 0
	return codec.AppendBytes(dst, AppendQuery(nil, &read))
}

// ListAtomicReads returns the reads of a QueryAtomic, which alias it. They are valid if q is.
func (q *Query) ListAtomicReads() (reads []Query, _ error) {
	for d := codec.NewDecoder(q.Key); d.Len() > 0; {
		if len(reads) == MaxAtomicReadCount {
			return nil, Errorf(CodeTooLarge, "an account has more than %d atomic reads", MaxAtomicReadCount)
		}
		var read Query
		err := read.Decode(d.ReadBytes())
		if err != nil {
			return nil, err
		}
		read.Account, read.AcceptsExpiry, read.NowMs = q.Account, true, q.NowMs
		reads = append(reads, read)
	}
	return reads, nil
}

func (q *Query) validateAtomicReads() error {
	reads, err := q.ListAtomicReads()
	for index := range reads {
		if kind := reads[index].Kind; kind != QueryRecord && kind != QueryRecords {
			return Errorf(CodeInvalidArgument, "atomic read %d has kind %d, expected a get or a list", index, kind)
		}
		err = cmp.Or(err, reads[index].Validate())
	}
	return err
}
