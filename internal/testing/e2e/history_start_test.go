package e2e

import (
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// sendRawQuery returns one node's code for query, without the checks that a client adds.
func sendRawQuery(t *testing.T, address string, query *record.Query) record.Code {
	t.Helper()
	connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", address)
	requireSuccess(t, err)
	defer connection.Close()
	requireSuccess(t, connection.SetDeadline(time.Now().Add(clustertest.Timeout)))
	_, err = wire.Greet(connection, wire.Hello{})
	requireSuccess(t, err)
	_, err = connection.Write(wire.EndFrame(record.AppendQuery(wire.BeginRequest(nil, wire.FrameQuery, 1), query), 0))
	requireSuccess(t, err)
	for header := make([]byte, wire.HeaderBytes); ; {
		_, err = io.ReadFull(connection, header)
		requireSuccess(t, err)
		frameType, payloadBytes, err := wire.ParseHeader(header, wire.MaxPayloadBytes)
		requireSuccess(t, err)
		payload := make([]byte, payloadBytes)
		_, err = io.ReadFull(connection, payload)
		requireSuccess(t, err)
		if frameType != wire.FrameReply {
			continue
		}
		reply, err := wire.ParseReply(payload)
		requireSuccess(t, err)
		if reply.Failure != nil {
			return reply.Failure.Code
		}
		return record.CodeOK
	}
}

func TestOwnerOfRestoredShardRefusesTimeBeforeFirstWrite(t *testing.T) {
	query := record.Query{
		Kind: record.QueryDifference, Account: []byte("alice"), Limit: 1,
		AtUs: time.Now().Add(-time.Minute).UnixMicro(),
	}
	f := startFixture(t, backupSourceConfig)
	f.runCommand("", "put", "alice", "c", "k", "v").expectSuccess()
	f.waitUntilFlushed(1)
	restored := f.startRestoredCopy()
	clustertest.WaitUntil(t, func() error {
		owner := restored.Nodes[restored.FindNode(restored.getPlacement("alice").Owner)]
		code := sendRawQuery(t, owner.Address, &query)
		if code == record.CodeNotOwner || code == record.CodeUnavailable {
			return errors.New("the owner is not serving")
		}
		if code != record.CodeCursorExpired {
			t.Errorf("the owner answered %v, expected cursor_expired", code)
		}
		return nil
	})
}
