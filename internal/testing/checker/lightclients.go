package checker

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"sync"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli"
	"github.com/wuhollow/qshard/internal/cli/bench"
	"github.com/wuhollow/qshard/internal/testing/guarantee"
	"github.com/wuhollow/qshard/internal/testing/testcluster"
)

const (
	lightClientCount, lightCallsPerSecond = 2000, 7000
	lightAccountCount, lightCollection    = 2 * lightClientCount, "qshard.light"
)

// LightClients is a child process with some of the Go clients of many-clients, which each make a few calls a second.
// One process would exceed its limit of open files, because each client connects to each node.
//
// Its input and output are JSON values. It writes true when it is ready, and again after the phase of each duration
// that it reads. At the end of its input it writes the histograms of all phases.
type LightClients struct {
	Connection  cli.ClientFlags `embed:""`
	ClientCount int             `name:"clients" help:"Number of clients."`
	ValueBytes  int             `name:"value-size" help:"Bytes in a value."`

	clients []*client.Client
	calls   sync.WaitGroup
}

// Run implements the command.
func (l *LightClients) Run(ctx context.Context) error {
	defer bench.ReduceGarbageCollection()()
	for range l.ClientCount {
		c, err := testcluster.Connect(l.Connection)
		if err != nil {
			return err
		}
		defer c.Close()
		// A client retries until its deadline, also if this process has reached its limit of open files.
		routesContext, cancel := context.WithTimeout(ctx, guarantee.FailoverDeadline)
		_, err = c.GetRoutes(routesContext)
		cancel()
		if err != nil {
			return fmt.Errorf("connect a client: %w", err)
		}
		l.clients = append(l.clients, c)
	}
	input, output := json.NewDecoder(os.Stdin), json.NewEncoder(os.Stdout)
	var histograms []*bench.Histogram
	for {
		if err := output.Encode(true); err != nil {
			return err
		}
		var duration time.Duration
		if err := input.Decode(&duration); errors.Is(err, io.EOF) {
			l.calls.Wait()
			return output.Encode(histograms)
		} else if err != nil {
			return err
		}
		histograms = append(histograms, l.sendCalls(ctx, duration))
	}
}

// sendCalls starts one put for each two gets. Their latencies are complete after calls.Wait.
func (l *LightClients) sendCalls(ctx context.Context, duration time.Duration) *bench.Histogram {
	recorder, value := newLatencyRecorder(), make([]byte, l.ValueBytes)
	interval := time.Second * lightClientCount / time.Duration(lightCallsPerSecond*l.ClientCount)
	for start, offset := time.Now(), time.Duration(0); offset < duration && ctx.Err() == nil; offset += interval {
		scheduled := start.Add(offset)
		time.Sleep(time.Until(scheduled))
		l.calls.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, guarantee.FailoverDeadline)
			defer cancel()
			c, account := l.clients[rand.N(len(l.clients))], fmt.Sprint("light", rand.N(lightAccountCount))
			var err error
			if rand.N(3) == 0 {
				_, err = c.Put(ctx, account, lightCollection, "key", value)
			} else {
				_, err = c.Get(ctx, account, lightCollection, "key")
			}
			if errors.Is(err, client.ErrNotFound) {
				err = nil
			}
			recorder.record(time.Since(scheduled), err)
		})
	}
	return recorder.histogram
}

// lightProcess is the parent's end of a LightClients.
type lightProcess struct {
	*exec.Cmd
	input  io.WriteCloser
	output *json.Decoder
}

func (h *harness) startLightProcess(clientCount int) (*lightProcess, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	p := &lightProcess{Cmd: exec.CommandContext(h.Context, executable, "light-clients",
		fmt.Sprint("--clients=", clientCount), fmt.Sprint("--value-size=", h.config.Load.ValueBytes),
		"--ca-file="+h.Connection.CAFile, "--token-file="+h.Connection.TokenFile)}
	for _, endpoint := range h.Connection.Endpoint {
		p.Args = append(p.Args, "--endpoint="+endpoint)
	}
	p.Stderr = os.Stderr
	if p.input, err = p.StdinPipe(); err != nil {
		return nil, err
	}
	output, err := p.StdoutPipe()
	if err != nil {
		return nil, err
	}
	p.output = json.NewDecoder(output)
	return p, p.Start()
}

func (p *lightProcess) beginPhase(duration time.Duration) error {
	return json.NewEncoder(p.input).Encode(duration)
}

func (p *lightProcess) waitUntilReady() error { return p.output.Decode(new(bool)) }

// finish waits for all calls, and returns the histogram of each phase.
func (p *lightProcess) finish() (histograms []*bench.Histogram, _ error) {
	err := errors.Join(p.input.Close(), p.output.Decode(&histograms), p.Wait())
	return histograms, err
}
