package cluster

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"example.com/levee/internal/proto/message"
)

// handoverVariable has a handover, as JSON.
const handoverVariable = "LEVEE_HANDOVER"

// webhookVariable stands for the flag webhookFlag.
const webhookVariable, webhookFlag = "LEVEE_WEBHOOK", "--webhook"

// handover is what a supervisor tells the next. That is of another release, so fields may only be added.
type handover struct {
	// Fallback is the program to go back to if the start fails, and Failure why that was done.
	Fallback, Failure string `json:",omitempty"`
	// Held, if not 0, is an open descriptor of the very file that Fallback is a copy of. Unlike the copy,
	// that has its capabilities, and is on a file system from which programs may run.
	Held int `json:",omitempty"`
	// API has the addresses of a single machine's control processes, and Gateways those of its gateways.
	API, Gateways map[int]string `json:",omitempty"`
	// Webhook is the one that the first program was given. It is taken out of the command line and the environment,
	// since it may be a secret.
	Webhook string `json:",omitempty"`
}

// successor is a program that is to take a supervisor's place.
type successor struct {
	path string
	handover
}

// Succession lets one program after another be the supervisor, in the same process and with the
// same command line. So a service manager or a terminal sees nothing end.
type Succession struct {
	run  string
	stop func()
	// Inherited is set if another program was the supervisor before this one.
	Inherited bool
	inherited handover
	// last is inherited.Held, or nil.
	last *os.File

	// taking is held while an order is prepared, or the fallback tidied.
	taking sync.Mutex
	// prepared is when the order that holds taking began to wait for its word.
	prepared atomic.Pointer[time.Time]
	ordered  atomic.Pointer[successor]
	// next is set once the cluster has stopped for it.
	next *successor
}

// NewSuccession takes over from any earlier program. An order calls stop, after which the cluster must be stopped and Pass called.
func NewSuccession(stop func()) *Succession {
	s := &Succession{run: rand.Text(), stop: stop}
	if s.Inherited = json.Unmarshal([]byte(os.Getenv(handoverVariable)), &s.inherited) == nil; s.Inherited {
		showName()
		_ = os.Unsetenv(handoverVariable) // the name is valid
	}
	if fd := s.inherited.Held; fd != 0 {
		syscall.CloseOnExec(fd)
		s.last = os.NewFile(uintptr(fd), heldPath(fd))
	}
	return s
}

// Webhook returns the one that this start was given, by a flag with this value or otherwise. It must be called before Pass.
func (s *Succession) Webhook(flag string) string {
	s.inherited.Webhook = cmp.Or(flag, os.Getenv(webhookVariable), s.inherited.Webhook)
	return s.inherited.Webhook
}

// heldPath names an open file, even one that has been deleted.
func heldPath(fd int) string { return fmt.Sprint("/proc/self/fd/", fd) }

// FallBack has the last program take over again after a start that has failed. It reports whether there is one.
func (s *Succession) FallBack(cause error) bool {
	if s.inherited.Fallback == "" {
		return false
	}
	s.next = &successor{s.inherited.Fallback, handover{Failure: cause.Error(), API: s.inherited.API, Gateways: s.inherited.Gateways}}
	if s.last != nil {
		s.next.path = s.last.Name()
	}
	s.ordered.Store(s.next)
	return true
}

// Pass becomes the next program, if there is one and no signal has ended ctx. It returns only otherwise.
func (s *Succession) Pass(ctx context.Context) error {
	if s.next == nil {
		return nil
	}
	// From here on a signal does at once what the next program would make of it.
	signal.Ignore(syscall.SIGHUP)
	if signal.Reset(os.Interrupt, syscall.SIGTERM); ctx.Err() != nil {
		return nil //nolint:nilerr // it was asked to stop
	}
	if s.next.Fallback != "" {
		if fd, err := syscall.Open(runningProgram, syscall.O_RDONLY, 0); err == nil { // or else the copy must do
			s.next.Held = fd
		}
	}
	s.next.Webhook = s.inherited.Webhook
	err := s.next.exec()
	return (&successor{runningProgram, handover{Failure: err.Error(), API: s.next.API, Gateways: s.next.Gateways, Webhook: s.next.Webhook}}).exec()
}

func (s *successor) exec() error {
	text, _ := json.Marshal(s.handover) // strings always encode
	_ = os.Unsetenv(webhookVariable)    // the name is valid
	return fmt.Errorf("%s: %w", s.path, syscall.Exec(s.path, withoutWebhook(os.Args), append(os.Environ(), handoverVariable+"="+string(text))))
}

func withoutWebhook(args []string) (rest []string) {
	for i := 0; i < len(args); i++ {
		if args[i] == webhookFlag {
			i++
		} else if !strings.HasPrefix(args[i], webhookFlag+"=") {
			rest = append(rest, args[i])
		}
	}
	return rest
}

// inherit needs the directory's lock.
func (c *Cluster) inherit() {
	if s := c.options.Succession; s != nil {
		for number, address := range s.inherited.API {
			c.api.addresses[message.ControlAddr(number)] = address
		}
		for number, address := range s.inherited.Gateways {
			c.api.addresses[message.GatewayAddr(number)] = address
		}
		s.taking.Lock()
		go func() {
			defer s.taking.Unlock()
			_ = c.Directory().TidyFallback() // or else the next order does
		}()
	}
}

// handOver readies the directory for a successor, if there is one. Only the sensors may still run. They are halted
// last, so that they are off for the shortest time.
func (c *Cluster) handOver() {
	s := c.options.Succession
	if s == nil || s.ordered.Load() == nil {
		return
	}
	if s.next = s.ordered.Load(); s.next.Fallback != "" {
		if err := c.Directory().KeepFallback(); err != nil {
			s.next = &successor{runningProgram, handover{Failure: "no copy to go back to could be made: " + err.Error()}}
			c.notify("%s", s.next.Failure)
		}
	}
	if s.next.API, s.next.Gateways = s.inherited.API, s.inherited.Gateways; c.api != nil {
		s.next.API, s.next.Gateways = c.api.addressesOf(message.Control), c.api.addressesOf(message.Gateway)
	}
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
	defer cancel()
	c.eachOf(func(m *member) {
		m.mu.Lock()
		defer m.mu.Unlock()
		if m.child.running() {
			c.halt(ctx, m)
		}
	}, message.Sensors)
}
