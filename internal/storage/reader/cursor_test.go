package reader_test

import (
	"fmt"
	"testing"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/table"
)

func TestListsOfCollectionsWithOneSummaryHashMatchModel(t *testing.T) {
	// The low 16 bits of the XXH64 of both names are equal.
	collections := [][]byte{[]byte("posts"), []byte("thread-36393")}
	for seed := range uint64(200) {
		s := newShard(t, seed, 16<<(seed%5), 128<<(seed%3))
		s.versions = []int{table.Version2 + int(seed/3%3)}
		drawKey := func(index int) []byte {
			// The higher collection has the lower keys in two thirds of the seeds.
			return fmt.Appendf(nil, "%03d", 100+s.random.IntN(30)-index*(int(seed/6%3)*40-20))
		}
		for range 4 {
			for range s.random.IntN(80) {
				index := s.random.IntN(2)
				s.write("alice", record.Operation{
					Collection: collections[index], Key: drawKey(index), Delete: s.random.IntN(3) == 0,
				})
			}
			for index := range 16 {
				query := record.Query{
					Kind: record.QueryRecords, Account: []byte("alice"), Collection: collections[index%2],
					Limit: 100, Reverse: index%4 < 2,
				}
				if index >= 4 {
					query.Key = drawKey(index % 2)
				}
				s.checkQuery(query)
			}
			s.checkpoint()
		}
	}
}
