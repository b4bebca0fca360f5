package storagesteps

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/base32"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/bench"
)

const (
	collection = "app.bsky.feed.post"
	// scratchCollection takes the writes that are not part of the data set.
	scratchCollection = "scratch"
	// sampleCount is the number of calls in one measurement.
	sampleCount = 2000
)

// getAccount returns a name with the length and entropy of a did:plc.
func getAccount(index int) string {
	digest := sha256.Sum256([]byte(strconv.Itoa(index)))
	return "did:plc:" + strings.ToLower(base32.StdEncoding.EncodeToString(digest[:15]))
}

func getKey(index int) string { return fmt.Sprintf("%013d", index) }

func (r *runner) getValue(account, key string) []byte {
	value := make([]byte, r.ValueSize)
	_, _ = rand.NewChaCha8(sha256.Sum256([]byte(account + key))).Read(value) // It never fails.
	return value
}

func (r *runner) checkValue(account string, stored client.Record) error {
	if !bytes.Equal(stored.Value, r.getValue(account, stored.Key)) {
		return fmt.Errorf("record %s of account %s has a wrong value", stored.Key, account)
	}
	return nil
}

func (r *runner) getShard(account string) int {
	return bench.SelectShard(account, r.Options.ShardCount)
}

// listShardAccounts returns one account of the data set for each shard.
func (r *runner) listShardAccounts() []string {
	accounts := make([]string, r.Options.ShardCount)
	for foundCount := 0; foundCount < r.Options.ShardCount; {
		if account := getAccount(rand.N(r.Accounts)); accounts[r.getShard(account)] == "" {
			accounts[r.getShard(account)] = account
			foundCount++
		}
	}
	return accounts
}

// accountRevision is what an application remembers about a dormant account.
type accountRevision struct {
	Account  string
	Revision client.Revision
}

func (r *runner) getRevisionsPath() string { return filepath.Join(r.Directory, "revisions.json") }

func (r *runner) saveRevisions(revisions []accountRevision) error {
	encoded, err := json.Marshal(revisions)
	if err != nil {
		return err
	}
	return os.WriteFile(r.getRevisionsPath(), encoded, 0o600)
}

// fill writes one record to every account in turn, which spreads each account over all the tables
// of its shard. It saves some revisions, because reading them later would warm the caches.
func (r *runner) fill(ctx context.Context) error {
	revisions := make([]accountRevision, min(sampleCount, r.Accounts))
	stride := r.Accounts / len(revisions)
	err := r.reportRequestRates(func() error {
		for recordIndex := range r.Records {
			key := getKey(recordIndex)
			_, err := runCalls(ctx, r.Accounts, r.Rate, func(ctx context.Context, index int) error {
				account := getAccount(index)
				revision, err := r.Client.Put(ctx, account, collection, key, r.getValue(account, key))
				if index%stride == 0 && index/stride < len(revisions) {
					revisions[index/stride] = accountRevision{account, revision}
				}
				return err
			})
			if err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return r.saveRevisions(revisions)
}

// measureColdAccountWrites must follow fill with no other step that writes.
func (r *runner) measureColdAccountWrites(ctx context.Context) error {
	const rate = 1000
	encoded, err := os.ReadFile(r.getRevisionsPath())
	if err != nil {
		return err
	}
	var revisions []accountRevision
	if err := json.Unmarshal(encoded, &revisions); err != nil {
		return err
	}
	operations := []client.Operation{{Collection: scratchCollection, Key: "dormant", Value: make([]byte, 1024)}}
	write := func(ctx context.Context, account string, condition client.Revision) (client.Revision, error) {
		return r.Client.Write(ctx, client.Write{Account: account, IfAccountRevision: condition, Operations: operations})
	}
	writeConditionally := func(ctx context.Context, index int) (err error) {
		known := &revisions[index]
		known.Revision, err = write(ctx, known.Account, known.Revision)
		return err
	}
	for _, name := range []string{"conditional write to a dormant account", "conditional write to an active account"} {
		if err := r.reportCalls(ctx, name, len(revisions), rate, writeConditionally); err != nil {
			return err
		}
	}
	if err := r.saveRevisions(revisions); err != nil {
		return err
	}
	for _, name := range []string{"write to a dormant account", "write to an active account"} {
		err := r.reportCalls(ctx, name, len(revisions), rate, func(ctx context.Context, index int) error {
			_, err := write(ctx, getAccount(index*(r.Accounts/len(revisions))+1), "")
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// newCommand returns a command that shows its output.
func (r *runner) newCommand(arguments ...string) *exec.Cmd {
	command := r.NewCommand(arguments...)
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	return command
}

func (r *runner) runBench(context.Context) error {
	return r.reportRequestRates(r.newCommand("bench", "--rate", strconv.Itoa(r.Rate), "--duration", r.Duration.String(),
		"--value-size", strconv.Itoa(r.ValueSize), "--timeline", filepath.Join(r.Directory, "timeline.csv")).Run)
}
