package cli

import (
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/status"
)

func TestEscapeText(t *testing.T) {
	for text, expected := range map[string]string{
		"plain 'é' 👩\u200d💻 \ufffd": "plain 'é' 👩\u200d💻 \ufffd",
		"a\tb\r\n\x00\x7f":          `a\tb\r\n\x00\x7f`,
		"\x1b[2J\u009b\u202e\u2028": `\x1b[2J\u009b\u202e\u2028`,
		"\xff\xc3":                  `\xff\xc3`,
	} {
		if escaped := escapeText(text); escaped != expected {
			t.Errorf("escapeText(%q) = %q, expected %q", text, escaped, expected)
		}
	}
}

func TestFormatStatus(t *testing.T) {
	stats := status.NodeStats{UnflushedBytes: 3 << 19, UnflushedAgeMs: 420,
		ReadFigures: status.ReadStats{ReadP99Ms: 2.5, LocalReadRatio: 0.999, OwnedWarmth: 1, SuccessorWarmth: 0.5},
		CommitP99Ms: 1.26}
	report := status.Cluster{
		ClusterID: "c1", ClusterVersion: 3, Controller: "n0", MapVersion: 7, CommitPolicy: "in-sync",
		Shards: status.ShardCounts{Total: 16, Serving: 14, Waiting: 2, UnderReplicated: 5},
		Nodes: []status.Node{
			{
				ID: "n0", State: status.NodeUp, Rack: "r0", Feed: "f0", Address: "h:1", Version: "v1",
				Weight: 1.41, OwnedShards: 14, ReplicaCount: 16, Figures: stats,
			},
			{
				ID: "n\x1b1", State: status.NodeDown, Rack: "r1", Feed: "f1", Address: "h:2", Version: "v1",
				Figures: stats,
			},
		},
		Problems:    []status.Problem{{Summary: "n1 is down", Action: "restart it"}},
		LossReports: []status.LossReport{{Shard: 3, Epoch: 9, LastRevision: "rev", Time: time.Unix(0, 0)}},
	}
	const expected = `NODE    STATE  RACK  FEED  ADDRESS  WEIGHT  OWNED  REPLICAS  UNFLUSHED  ` +
		`AGE     COMMIT P99  READ P99  LOCAL  WARM      VERSION
n0      up     r0    f0    h:1      1.41    14     16        1.5 MiB    ` +
		`420 ms  1.3 ms      2.5 ms    99%    100%/50%  v1
n\x1b1  down   r1    f1    h:2      0       0      0         -          ` +
		`-       -           -         -      -         v1

Cluster c1: version 3, controller n0, map version 7, commit policy in-sync
Shards: 14 of 16 serving, 2 waiting, 5 under-replicated
This cluster is the primary.

Loss reports (1): acknowledged writes after these revisions may be missing.
  1970-01-01T00:00:00Z  shard 3, epoch 9, last recovered revision rev

Problem: n1 is down
 Action: restart it

Not ready: do not stop a node now.`
	if text := formatStatus(&report); text != expected {
		t.Errorf("the status is\n%s\nexpected\n%s", text, expected)
	}
}

func TestDeclareDeadStatesTheRisk(t *testing.T) {
	text := formatRisk(client.Impact{ShardsAtRisk: []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10}})
	for _, expected := range []string{"Shards at risk (11): 0 1 2 3 4 5 6 7 8 9 ...", "may be lost"} {
		if !strings.Contains(text, expected) {
			t.Errorf("the report %q lacks %q", text, expected)
		}
	}
}
