package cluster

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"example.com/levee/internal/platform/logs"
)

// child is one run of a supervised process.
type child struct {
	cmd     *exec.Cmd
	logPath string
	orders  io.WriteCloser
	// Each channel is closed when its state is reached.
	started, ready, exited chan struct{}
	// expected is set before the supervisor ends the process itself.
	expected atomic.Bool
	// exitReason says why it ended, if it knew. It may be read once it has exited.
	exitReason exitReason

	lastOrder uint64
	done      chan sign

	// unthrottle ends the starving of the process, if that is going on.
	unthrottle func()
}

// scheduling is how the kernel should treat a process. It only saves work, so it may be ignored.
type scheduling struct {
	// slack is how late its timers may ring. Zero is the default.
	slack time.Duration
	// A patient process that wakes takes a free core or waits its turn. Otherwise each
	// probe could take the core from the control process that has a dozen more to send.
	patient bool
}

// spawn starts a process, passes its notices on, and calls onExit when it has gone.
func spawn(cmd *exec.Cmd, logPath string, launch Launch, manner scheduling, onNotice func(string), onExit func(*child)) (*child, error) {
	c := &child{
		cmd: cmd, logPath: logPath, done: make(chan sign, 16), unthrottle: func() {},
		started: make(chan struct{}), ready: make(chan struct{}), exited: make(chan struct{}),
	}
	cmd.SysProcAttr = childAttributes()
	log, err := logs.File(logPath).Open()
	if err == nil { // it is for a crash. The process writes its own log, and tells if it cannot
		cmd.Stderr = log
		defer func() { _ = log.Close() }()
	}
	c.orders, err = cmd.StdinPipe()
	if err != nil {
		return nil, err
	}
	signs, err := cmd.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := startOnLastingThread(cmd, manner); err != nil {
		return nil, err
	}
	go func() {
		c.readSigns(signs, onNotice)
		_ = cmd.Wait() // the outcome is in cmd.ProcessState
		close(c.exited)
		onExit(c)
	}()
	_ = json.NewEncoder(c.orders).Encode(launch) // fails only if it has died, which awaitStart reports
	return c, nil
}

// launcher is a thread that lasts as long as the supervisor. The kernel ties
// a child's death to that of the thread that started it.
var launcher = sync.OnceValue(func() chan<- func() {
	jobs := make(chan func())
	go func() {
		runtime.LockOSThread()
		for job := range jobs {
			job()
		}
	}()
	return jobs
})

func startOnLastingThread(cmd *exec.Cmd, manner scheduling) error {
	result := make(chan error)
	launcher() <- func() {
		defer manner.adopt()()
		result <- cmd.Start()
	}
	return <-result
}

func (c *child) readSigns(r io.Reader, onNotice func(string)) {
	signs := json.NewDecoder(r)
	for s := new(sign); signs.Decode(s) == nil; s = new(sign) {
		switch {
		case s.Started:
			close(c.started)
		case s.Ready:
			close(c.ready)
		case s.Notice != "":
			onNotice(s.Notice)
		case s.LastWords != nil:
			c.exitReason = *s.LastWords
		default:
			select {
			case c.done <- *s:
			default: // nobody waited for the earlier ones either
			}
		}
	}
}

func reached(state <-chan struct{}) bool {
	select {
	case <-state:
		return true
	default:
		return false
	}
}

func (c *child) running() bool { return c != nil && !reached(c.exited) }

func (c *child) awaitStart(ctx context.Context) error {
	select {
	case <-c.started:
		return nil
	case <-c.exited:
		return errors.New(c.describeExit())
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// describeExit says how an exited process ended.
func (c *child) describeExit() string {
	return fmt.Sprintf("%s; see %s", cmp.Or(c.exitReason.Cause, c.cmd.ProcessState.String()), c.logPath)
}

// tell sends an order. A process that has died needs none.
func (c *child) tell(o order) {
	c.lastOrder++
	o.ID = c.lastOrder
	_ = json.NewEncoder(c.orders).Encode(o)
}

// obeyed waits until the last order has been carried out.
func (c *child) obeyed(ctx context.Context) error {
	for {
		select {
		case s := <-c.done:
			if s.Done == c.lastOrder && s.Error != "" {
				return errors.New(s.Error)
			} else if s.Done == c.lastOrder {
				return nil
			}
		case <-c.exited:
			return nil
		case <-ctx.Done():
			return errors.New("the process does not answer")
		}
	}
}

// signal does nothing to a process that has gone.
func (c *child) signal(s syscall.Signal) { _ = c.cmd.Process.Signal(s) }

func (c *child) kill() {
	c.expected.Store(true)
	c.signal(syscall.SIGKILL)
	<-c.exited
	c.unthrottle()
}

// stop lets the process flush its truth log before it goes.
func (c *child) stop() {
	c.expected.Store(true)
	c.unthrottle()
	_ = c.orders.Close()
	c.signal(syscall.SIGCONT)
	select {
	case <-c.exited:
	case <-time.After(2 * time.Second):
		c.kill()
	}
}

func (c *child) pause() {
	c.unthrottle()
	c.signal(syscall.SIGSTOP)
	awaitStop(c.cmd.Process.Pid)
}

// run lets the process run for a share of every tenth of a second, as a
// container's CPU quota does.
func (c *child) run(share float64) {
	const period = 100 * time.Millisecond
	c.unthrottle()
	c.signal(syscall.SIGCONT)
	if share >= 1 {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	var throttling sync.WaitGroup
	c.unthrottle = func() {
		cancel()
		throttling.Wait()
	}
	throttling.Go(func() {
		turn := time.Duration(share * float64(period))
		for ctx.Err() == nil && c.running() {
			c.signal(syscall.SIGSTOP)
			time.Sleep(period - turn)
			c.signal(syscall.SIGCONT)
			time.Sleep(turn)
		}
	})
}
