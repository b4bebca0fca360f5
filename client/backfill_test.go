package client_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/format/wire/wiretest"
)

func TestBackfillOrdersOnlyChunksThatShareARecord(t *testing.T) {
	const flushTime = time.Second
	for keyCount, expected := range map[int]time.Duration{5000: flushTime, 2 * 999: 3 * flushTime, 999: 6 * flushTime} {
		runScriptedWith(t, []int{3}, client.Options{}, func(t *testing.T, cluster *wiretest.Cluster, c *client.Client) {
			var mutex sync.Mutex
			values := map[string]string{}
			cluster.Nodes[0].SetHandler(func(request *wiretest.Request) {
				if request.Type != wire.FrameWrite {
					request.ReplyWithPage(record.Page{Revision: scriptedRevision})
					return
				}
				request = request.Clone()
				time.AfterFunc(flushTime, func() {
					mutex.Lock()
					defer mutex.Unlock()
					for _, operation := range new(request.Write()).Operations() {
						values[string(operation.Key)] = string(operation.Value)
					}
					request.Acknowledge(scriptedRevision)
				})
			})
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			write := client.Write{Account: "alice"}
			for index := range 5000 {
				write.Operations = append(write.Operations, client.Operation{
					Collection: "c", Key: fmt.Sprint(index % keyCount), Value: fmt.Append(nil, index),
				})
			}
			backfill, err := c.BeginBackfill(ctx, client.BackfillOptions{Since: time.Now()})
			expectError(t, err)
			start := time.Now()
			_, err = backfill.Write(ctx, write)
			expectError(t, err)
			if elapsed := time.Since(start).Round(flushTime); elapsed != expected {
				t.Errorf("the backfill of %d keys took %v, expected %v", keyCount, elapsed, expected)
			}
			if slices.ContainsFunc(write.Operations[5000-keyCount:],
				func(last client.Operation) bool { return values[last.Key] != string(last.Value) }) {
				t.Errorf("one of %d keys lacks the value of its last operation", keyCount)
			}
		})
	}
}
