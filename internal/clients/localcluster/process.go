package localcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	readyPollInterval = 20 * time.Millisecond
	readyTimeout      = 3 * time.Minute
	// terminateTimeout exceeds a node's default shutdown timeout.
	terminateTimeout = 40 * time.Second
	logTailLineCount = 15
)

// Process is one child, across its restarts. Calls that start or stop it must not overlap.
type Process struct {
	Zone          string // Empty in a cluster without zones.
	Name          string
	DataDirectory string
	LogPath       string   // Output is appended across restarts.
	Command       []string // The executable and its arguments. A change applies to the next start.
	Environment   []string // Additional KEY=value entries. A change applies to the next start.

	cpus       []int // nil for no pinning.
	checkReady func(context.Context) error
	onExit     func(*Process, error)
	current    atomic.Pointer[execution]
}

// execution is one run of a Process.
type execution struct {
	process    *os.Process
	isStopping atomic.Bool
	exited     chan struct{}
	logOffset  int64 // The size of the log before this run.
	exitError  error // Set before exited is closed.
}

func (c *Cluster) newProcess(binary, subcommand, name string) *Process {
	dataDirectory := filepath.Join(c.Directory, name)
	return &Process{
		Name:          name,
		DataDirectory: dataDirectory,
		LogPath:       filepath.Join(c.Directory, "logs", name+".log"),
		Command:       []string{binary, subcommand, "--config", c.ConfigPath, "--name", name, "--data-dir", dataDirectory},
		onExit:        c.options.OnExit,
	}
}

// NewServerProcess returns another process of the executable, which is ready once it listens at address. The caller starts and kills it.
func (c *Cluster) NewServerProcess(name, address string, arguments ...string) *Process {
	process := c.newProcess(c.Nodes[0].Command[0], "", name)
	process.Command, process.cpus = append(process.Command[:1], arguments...), c.SpareCPUs
	process.checkReady = func(ctx context.Context) error {
		connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err == nil {
			connection.Close()
		}
		return err
	}
	return process
}

// assignCores sets GOMAXPROCS, so that many processes on one machine do not each size their thread pools
// and worker counts for the whole machine.
func (c *Cluster) assignCores() error {
	coreCount := cmp.Or(c.options.NodeCores, max(2, runtime.GOMAXPROCS(0)/len(c.Nodes)))
	if c.options.PinCores {
		coreCount = cmp.Or(c.options.NodeCores, 2)
		cpus, err := listAllowedCPUs()
		if err != nil {
			return err
		}
		if neededCount := coreCount*len(c.Nodes) + 1; len(cpus) < neededCount {
			return fmt.Errorf("pinning %d nodes to %d CPUs each needs %d CPUs, but %d are available", len(c.Nodes), coreCount, neededCount, len(cpus))
		}
		for _, node := range c.Nodes {
			node.cpus, cpus = cpus[:coreCount], cpus[coreCount:]
		}
		c.SpareCPUs = cpus
	}
	for _, node := range c.Nodes {
		node.Environment = []string{fmt.Sprintf("GOMAXPROCS=%d", coreCount)}
	}
	for _, member := range c.Coordinators {
		member.cpus = c.SpareCPUs
		member.Environment = []string{fmt.Sprintf("GOMAXPROCS=%d", min(4, runtime.GOMAXPROCS(0)))}
	}
	return nil
}

// Start launches the process unless it is running, and waits until it is ready. A coordinator is ready
// only with a majority, so after stopping most of them use Cluster.StartCoordinators.
func (p *Process) Start(ctx context.Context) error {
	if err := p.Launch(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	return p.waitUntil(ctx, p.checkReady)
}

// Launch starts the process unless it is running, and does not wait.
func (p *Process) Launch() error {
	if p.IsRunning() {
		return nil
	}
	logFile, err := os.OpenFile(p.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer logFile.Close()
	logOffset, err := logFile.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	command := exec.Command(p.Command[0], p.Command[1:]...)
	command.Env = append(os.Environ(), p.Environment...)
	command.Stdout, command.Stderr = logFile, logFile
	started := make(chan error)
	go func() {
		// The child inherits this thread's CPU affinity, and is killed when this thread ends. The thread is
		// never unlocked, so the runtime discards it afterwards.
		runtime.LockOSThread()
		if err := startChild(command, p.cpus); err != nil {
			started <- fmt.Errorf("start %s: %w", p.Name, err)
			return
		}
		run := &execution{process: command.Process, logOffset: logOffset, exited: make(chan struct{})}
		p.current.Store(run)
		started <- nil
		run.exitError = command.Wait()
		close(run.exited)
		if p.onExit != nil && !run.isStopping.Load() {
			p.onExit(p, run.exitError)
		}
	}()
	return <-started
}

func (p *Process) waitUntil(ctx context.Context, check func(context.Context) error) error {
	for {
		err := check(ctx)
		if err == nil {
			return nil
		}
		select {
		case <-p.current.Load().exited:
			return fmt.Errorf("%s exited during its start; from %s:\n%s", p.Name, p.LogPath, p.ReadExitCause(logTailLineCount))
		case <-ctx.Done():
			return fmt.Errorf("%s is not ready: %w", p.Name, errors.Join(ctx.Err(), err))
		case <-time.After(readyPollInterval):
		}
	}
}

// IsRunning reports whether the process has been started and has not exited. A paused process is running.
func (p *Process) IsRunning() bool {
	run := p.current.Load()
	if run == nil {
		return false
	}
	select {
	case <-run.exited:
		return false
	default:
		return true
	}
}

// GetPID returns the process ID, or 0 if the process is not running.
func (p *Process) GetPID() int {
	if !p.IsRunning() {
		return 0
	}
	return p.current.Load().process.Pid
}

// Kill sends SIGKILL and waits for the exit. It does nothing if the process is not running.
func (p *Process) Kill() {
	if run := p.signalStop(syscall.SIGKILL); run != nil {
		<-run.exited
	}
}

// Terminate sends SIGTERM and waits for the exit. It returns an error unless the exit status is 0.
func (p *Process) Terminate() error {
	run := p.signalStop(syscall.SIGTERM)
	if run == nil {
		return nil
	}
	_ = p.Resume()
	select {
	case <-run.exited:
		return run.exitError
	case <-time.After(terminateTimeout):
		p.Kill()
		return fmt.Errorf("%s did not exit within %v of SIGTERM", p.Name, terminateTimeout)
	}
}

func (p *Process) signalStop(signal syscall.Signal) *execution {
	if !p.IsRunning() {
		return nil
	}
	run := p.current.Load()
	run.isStopping.Store(true)
	_ = run.process.Signal(signal) // It fails only if the process has just exited.
	return run
}

// Restart is Kill and then Start.
func (p *Process) Restart(ctx context.Context) error {
	p.Kill()
	return p.Start(ctx)
}

// Pause freezes the process with SIGSTOP. On Linux it waits until all threads have stopped, because the signal is asynchronous.
func (p *Process) Pause() error {
	if err := p.SendSignal(syscall.SIGSTOP); err != nil {
		return err
	}
	for deadline := time.Now().Add(terminateTimeout); isStopPending(p.current.Load().process.Pid); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			return fmt.Errorf("%s did not stop within %v of SIGSTOP", p.Name, terminateTimeout)
		}
	}
	return nil
}

// Resume continues a paused process.
func (p *Process) Resume() error { return p.SendSignal(syscall.SIGCONT) }

// SendSignal fails if the process is not running.
func (p *Process) SendSignal(signal syscall.Signal) error {
	if !p.IsRunning() {
		return fmt.Errorf("send signal %d to %s: the process is not running", signal, p.Name)
	}
	return p.current.Load().process.Signal(signal)
}

// Erase kills the process and deletes its data directory.
func (p *Process) Erase() error {
	p.Kill()
	return os.RemoveAll(p.DataDirectory)
}

// crashPattern matches the first line of the Go runtime's report of a crash. The stacks follow it.
var crashPattern = regexp.MustCompile(`(?m)^(panic|fatal error|runtime|SIG[A-Z]+): `)

// ReadExitCause returns the first lineCount lines of the latest run's crash report, or else the last ones of the log.
func (p *Process) ReadExitCause(lineCount int) string {
	data, err := os.ReadFile(p.LogPath)
	if err != nil {
		return err.Error()
	}
	output := string(data[min(p.current.Load().logOffset, int64(len(data))):])
	match := crashPattern.FindStringIndex(output)
	if match == nil {
		return p.ReadLogTail(lineCount)
	}
	lines := strings.Split(output[match[0]:], "\n")
	return strings.Join(lines[:min(lineCount, len(lines))], "\n")
}

// ReadLogTail returns the last lineCount lines of the log.
func (p *Process) ReadLogTail(lineCount int) string {
	data, err := os.ReadFile(p.LogPath)
	if err != nil {
		return err.Error()
	}
	lines := strings.Split(strings.TrimSpace(string(data)), "\n")
	return strings.Join(lines[max(0, len(lines)-lineCount):], "\n")
}
