package computed

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/testing/checker/history"
	"github.com/wuhollow/qshard/internal/testing/checker/workload"
	"github.com/wuhollow/qshard/internal/testing/testcluster"
)

const (
	expiryCollection = "sessions"
	maxExpiresIn     = 6 * time.Second
	// The cluster's time may lag the checker's by the age of a heartbeat, and lead it by the error of their clocks.
	maxClockLag, maxClockLead = 2 * time.Second, 100 * time.Millisecond
)

// ExpiryHistory is from one client, which puts records that expire, each under its index, and lists them.
type ExpiryHistory struct {
	Puts  []ExpiringPut
	Lists []ExpiryList
}

// ExpiringPut is never repeated.
type ExpiringPut struct {
	history.Attempt
	ExpiresIn time.Duration
}

// ExpiryList has the expiry of each key of a successful list.
type ExpiryList struct {
	history.Attempt
	ExpiresAt map[string]time.Time
}

func (h *ExpiryHistory) runClient(ctx context.Context, routes *workload.Routes, account string) {
	for testcluster.SleepFor(ctx, rand.N(2*batchInterval)) {
		route, expiresIn := drawRoute(routes), (time.Millisecond + rand.N(maxExpiresIn)).Truncate(time.Millisecond)
		write := client.Write{Account: account, ID: client.NewRequestID(), Operations: []client.Operation{
			{Collection: expiryCollection, Key: strconv.Itoa(len(h.Puts)), ExpiresIn: expiresIn},
		}}
		attempt := route.RecordAttempt(ctx, func(ctx context.Context) (client.Revision, error) {
			return route.Store.Write(ctx, write)
		})
		h.Puts = append(h.Puts, ExpiringPut{attempt, expiresIn})

		route, list := drawRoute(routes), ExpiryList{ExpiresAt: map[string]time.Time{}}
		list.Attempt = route.RecordAttempt(ctx, func(ctx context.Context) (client.Revision, error) {
			page, err := route.Store.List(ctx, account, expiryCollection,
				client.ListOptions{Limit: record.MaxPageLimit})
			for _, found := range page.Records {
				list.ExpiresAt[found.Key] = found.ExpiresAt
			}
			return "", err
		})
		if list.Code == record.CodeOK {
			h.Lists = append(h.Lists, list)
		}
	}
}

func (h *ExpiryHistory) check(loss history.Loss) error {
	for index, put := range h.Puts {
		if problem := h.describeProblem(strconv.Itoa(index), &put, loss); problem != "" {
			return fmt.Errorf("the expiring record of the put %+v %s", put, problem)
		}
	}
	return nil
}

func (h *ExpiryHistory) describeProblem(key string, put *ExpiringPut, loss history.Loss) string {
	// A write with an unknown outcome may apply at any later time.
	isStored, isAcknowledged := put.Code == record.CodeOK, put.Code == record.CodeOK
	hasEnded, earliest := false, put.Call.Add(put.ExpiresIn-maxClockLag)
	for _, list := range h.Lists {
		switch expiresAt, isListed := list.ExpiresAt[key]; {
		case list.Call.Before(put.Call):
		case !isListed && isAcknowledged && list.Return.Before(earliest.Add(-maxClockLead)) &&
			!loss.IsLost(put.Attempt):
			return fmt.Sprintf("was absent too early, at %v", list.Return)
		case !isListed:
			hasEnded = isStored
		case hasEnded:
			return fmt.Sprintf("was listed again at %v, after it was absent", list.Call)
		case expiresAt.Before(earliest) || expiresAt.After(list.Return.Add(put.ExpiresIn+maxClockLead)):
			return fmt.Sprintf("has the wrong expiry %v", expiresAt)
		case expiresAt.Add(maxClockLag).Before(list.Call):
			return fmt.Sprintf("was listed at %v, after its expiry at %v", list.Call, expiresAt)
		default:
			isStored, earliest = true, expiresAt
		}
	}
	return ""
}
