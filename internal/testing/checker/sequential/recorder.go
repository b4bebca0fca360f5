package sequential

import (
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/testing/checker/workload"
	"github.com/wuhollow/qshard/internal/testing/dataset"
	"github.com/wuhollow/qshard/internal/testing/verdict"
)

const (
	pollInterval = time.Second

	accountPrefix = "did:web:sequential."
	probePrefix   = "did:web:probe."
)

// Options describes the load of one process.
type Options struct {
	StepInterval  time.Duration `default:"400ms" help:"Pause between two writes of each shard's sequential client."`
	ProbeCount    int           `name:"probes" default:"${probes=0}" help:"Accounts to delete, and to roll back."`
	DeleteAfter   time.Duration `default:"10s" help:"Time from writing those accounts until their deletion."`
	RollBackAfter time.Duration `default:"20s" help:"Time from writing the others until their rollback."`
	// ExpectedWriteDelay is added to the timeout of each attempt.
	ExpectedWriteDelay time.Duration `kong:"-"`
	// OnProbesDone, unless nil, is called once the probes have made their last write and comparison.
	OnProbesDone func() `kong:"-"`
}

// session adds what a cluster answers to a Recording.
type session struct {
	*Recording
	*verdict.Reporter
	cluster *client.Client
	// erasureMutex guards Erasures. Every other field has one writer.
	erasureMutex sync.Mutex
}

// Start runs a client for each shard of part. stop lets the probes finish, but waits for no erasure.
func Start(
	ctx context.Context, r *verdict.Reporter, routes *workload.Routes, options Options, shardCount int,
	part dataset.Part,
) (stop func() *Recording) {
	s := &session{Recording: &Recording{ShardCount: shardCount}, Reporter: r, cluster: routes.Go}
	for _, shard := range part.ListShards(shardCount) {
		s.Accounts = append(s.Accounts, &Account{Name: s.drawAccountName(accountPrefix, shard), Shard: shard})
	}
	s.Start = time.Now()
	loadContext, stopLoad := context.WithCancel(ctx)
	var tasks, probes sync.WaitGroup
	for index, account := range s.Accounts {
		tasks.Go(func() {
			c := &accountClient{Account: account, routes: routes, timeout: attemptTimeout + options.ExpectedWriteDelay}
			c.runSteps(loadContext, options.StepInterval)
		})
		if index < options.ProbeCount {
			probes.Go(func() {
				erasure := s.deleteProbe(ctx, account.Shard, options.DeleteAfter)
				tasks.Go(func() { s.awaitErasure(loadContext, erasure) })
			})
			probes.Go(func() { s.probeRollback(ctx, account.Shard, options.RollBackAfter) })
		}
	}
	tasks.Go(func() {
		probes.Wait()
		if options.OnProbesDone != nil {
			options.OnProbesDone()
		}
	})
	return func() *Recording {
		s.End = time.Now()
		stopLoad()
		tasks.Wait()
		return s.Recording
	}
}

func (r *Recording) drawAccountName(prefix string, shard int) string {
	return workload.FindAccount(prefix+cryptorand.Text()[:12]+".", shard, r.ShardCount)
}

// IsAccount reports whether name belongs to a sequential client.
func IsAccount(name string) bool { return strings.HasPrefix(name, accountPrefix) }

// FormatProbeName returns the name of an account that a scenario may delete.
func FormatProbeName(suffix string) string { return probePrefix + suffix }

// IsProbe reports whether name belongs to a probe, which may be deleted.
func IsProbe(name string) bool { return strings.HasPrefix(name, probePrefix) }

// requireEqual checks a result for which the documents allow only one value.
func (r *session) requireEqual(p promise, subject string, actual, expected any) {
	if fmt.Sprint(actual) != fmt.Sprint(expected) {
		r.AddViolation(verdict.Safety, string(p)+": the %s is %v, expected %v", subject, actual, expected)
	}
}
