package devcluster

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
)

const (
	logTailBytes     = 64 << 10
	logTailLineCount = 20
)

// ExitError reports that a process of the cluster has ended.
type ExitError struct {
	// Name is a node's ID, or "bucket".
	Name    string
	State   *os.ProcessState
	LogFile string
	// LogTail is the last lines that the process logged, or the start of its panic.
	LogTail string
}

func (e *ExitError) Error() string {
	return fmt.Sprintf("%s ended (%v); from %s:\n%s", e.Name, e.State, e.LogFile, e.LogTail)
}

// process is one run of a node or of the stand-in.
type process struct {
	command *exec.Cmd
	// isExitExpected is set before a terminating signal is sent.
	isExitExpected atomic.Bool
	isPaused       atomic.Bool
	// exit is valid once exited is closed.
	exit   *ExitError
	exited chan struct{}
}

// startProcess runs argv with its output appended to logPath.
func (c *Config) startProcess(name string, argv []string, logPath string) (*process, error) {
	logFile, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	logOffset, err := logFile.Seek(0, io.SeekEnd)
	if err != nil {
		return nil, err
	}
	p := &process{command: exec.Command(argv[0], argv[1:]...), exited: make(chan struct{})}
	p.command.Env, p.command.Stdout, p.command.Stderr = c.buildEnvironment(), logFile, logFile
	// In its own process group the child misses the terminal's Ctrl-C, so Stop decides the order.
	p.command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}

	started := make(chan error)
	go func() {
		// Pdeathsig fires when the forking thread ends, so that thread must outlive the child.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := p.command.Start()
		started <- err
		if err != nil {
			return
		}
		_ = p.command.Wait() // ProcessState has the result.
		p.exit = &ExitError{
			Name: name, State: p.command.ProcessState, LogFile: logPath, LogTail: readLogTail(logPath, logOffset),
		}
		if c.OnExit != nil && !p.isExitExpected.Load() {
			c.OnExit(p.exit)
		}
		close(p.exited)
	}()
	if err := <-started; err != nil {
		return nil, fmt.Errorf("start %s: %w", name, err)
	}
	return p, nil
}

func (p *process) hasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

// checkCrash returns an *ExitError if the process has ended without being told to.
func (p *process) checkCrash() error {
	if p.hasExited() && !p.isExitExpected.Load() {
		return p.exit
	}
	return nil
}

// sendSignal does nothing if the process has ended.
func (p *process) sendSignal(signal syscall.Signal) error {
	switch signal {
	case syscall.SIGSTOP, syscall.SIGCONT:
		p.isPaused.Store(signal == syscall.SIGSTOP)
	case syscall.SIGKILL, syscall.SIGTERM, syscall.SIGINT, syscall.SIGQUIT:
		p.isExitExpected.Store(true)
	}
	if err := p.command.Process.Signal(signal); !errors.Is(err, os.ErrProcessDone) {
		return err
	}
	return nil
}

// readLogTail returns the first lines of a panic or else the last lines, from after offset. If the
// file cannot be read it returns the reason.
func readLogTail(path string, offset int64) string {
	file, err := os.Open(path)
	if err != nil {
		return err.Error()
	}
	defer file.Close()
	size, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return err.Error()
	}
	tail, err := io.ReadAll(io.NewSectionReader(file, max(offset, size-logTailBytes), logTailBytes))
	if err != nil {
		return err.Error()
	}
	lines := strings.Split(strings.TrimSpace(string(tail)), "\n")
	first := slices.IndexFunc(lines, func(line string) bool {
		return strings.HasPrefix(line, "panic: ") || strings.HasPrefix(line, "fatal error: ")
	})
	if first < 0 {
		first = max(len(lines)-logTailLineCount, 0)
	}
	return strings.Join(lines[first:min(first+logTailLineCount, len(lines))], "\n")
}
