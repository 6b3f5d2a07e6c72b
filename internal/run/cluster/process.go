package cluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"example.com/levee/api"
	"example.com/levee/internal/net/transport"
	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/platform/disk/pebbledisk"
	"example.com/levee/internal/platform/logs"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/world/backhaul"
	"example.com/levee/internal/world/fault"
	"example.com/levee/internal/world/scenario"
	"example.com/levee/internal/world/truth"
)

// A supervisor and its child exchange JSON lines. The child reads a Launch and
// then orders from its standard input, and exits when that ends. It writes
// signs to its standard output.

// Launch is what a process is told beyond its directory.
type Launch struct {
	Record bool
	// Observer lets a radio that records tell real readings from forged ones.
	Observer *keys.Authority `json:",omitempty"`
	// Backhaul is a storage node's link, and Between that from a control process's site to the others.
	Backhaul, Between backhaul.Link
	Troubles          fault.Troubles
	// OutputFails says that the supervisor's does.
	OutputFails bool `json:",omitempty"`
	// Upgrading is as in transport.Options.
	Upgrading bool `json:",omitempty"`
	// Sharing is as in daemon.ControlOptions.
	Sharing int `json:",omitempty"`

	// Controls has every control process's URL, and Gateways every gateway's. Each finds its
	// listener at apiDescriptor.
	Controls, Gateways []string `json:",omitempty"`
	CA                 string   `json:",omitempty"`
	// API is the owner's certificate, unless that is APIUnread. OwnAPI is the network's, on a single machine.
	API, OwnAPI  *transport.Identity   `json:",omitempty"`
	APIUnread    bool                  `json:",omitempty"`
	Webhook      string                `json:",omitempty"`
	WebhookOrder revision.WebhookOrder `json:",omitempty"`
	Muted        bool                  `json:",omitempty"`
}

const apiDescriptor = 3

type order struct {
	ID       uint64
	Troubles fault.Troubles
	// Snapshot is a directory to copy the process's store into.
	Snapshot string `json:",omitempty"`
	// Field is a fault for the process's sensors.
	Field *scenario.Fault `json:",omitempty"`
	// Placement says where its peers now run.
	Placement *revision.Placement `json:",omitempty"`
	// Grown has a sensors process switch on those that it has since been given keys for.
	Grown bool `json:",omitempty"`
	// Halt has a sensors process leave its sensors to the next one.
	Halt bool `json:",omitempty"`
	// Certificate replaces a control process's Launch.API, and OutputFails any process's.
	Certificate *transport.Identity `json:",omitempty"`
	OutputFails *bool               `json:",omitempty"`
}

type sign struct {
	// Started means that the process runs, Ready that it can do its work.
	Started, Ready bool   `json:",omitempty"`
	Done           uint64 `json:",omitempty"`
	Error          string `json:",omitempty"`
	// Notice is news for the operator, which follows the process's name.
	Notice    string      `json:",omitempty"`
	LastWords *exitReason `json:",omitempty"`
}

// exitReason is why a process ended. It does not go by way of the log, which a full disk would lose.
type exitReason struct {
	Cause string
	// Damaged asks for a restart, which rebuilds the store.
	Damaged bool
	// Amended asks for a restart under a new plan, unless that has Removed the process.
	Amended, Removed bool
}

// Process is a supervised process as it sees itself.
type Process struct {
	*deploy.Directory
	Self message.Addr
	Keys deploy.Keys
	// Revisions is nil for radio and sensors processes.
	Revisions *revision.Book
	Launch    Launch
	Log       *slog.Logger

	orders      *json.Decoder
	log         *logs.Queue
	outputFails atomic.Bool
	troubles    atomic.Pointer[fault.Troubles]
	links       *transport.Links
	site        site
	// api is the web server's half of a port that it shares with the links.
	api   net.Listener
	truth *truth.Writer

	announced sync.Once
	// serving is closed once hooks is set.
	serving chan struct{}
	hooks   Hooks
	ended   chan error

	mu    sync.Mutex
	signs *json.Encoder
}

// Be makes this program one process of the cluster in dir: it reads what the
// supervisor has prepared, calls run, and tells the supervisor of any failure.
func Be(dir string, self message.Addr, orders io.Reader, signs io.Writer, level slog.Level, run func(*Process) error) error {
	showName()
	log := logs.NewQueue(logs.File(filepath.Join(dir, deploy.ProcessDir(self), deploy.LogFile)))
	defer log.Flush()
	p := &Process{Self: self, Log: slog.New(slog.NewTextHandler(log, &slog.HandlerOptions{Level: level})), log: log,
		orders: json.NewDecoder(orders), signs: json.NewEncoder(signs), serving: make(chan struct{}), ended: make(chan error, 2)}
	if err := p.orders.Decode(&p.Launch); err != nil {
		return fmt.Errorf("no orders from a supervisor: %w", err)
	}
	p.troubles.Store(&p.Launch.Troubles)
	p.outputFails.Store(p.Launch.OutputFails)
	var err error
	p.Directory, err = deploy.Open(dir)
	if err == nil {
		p.Keys, err = p.ReadKeys(self)
	}
	if err == nil {
		err = p.openRevisions()
	}
	if err == nil && !p.Has(self) {
		err = fmt.Errorf("the network has no %s any more", self)
	}
	if g := p.Keys.Growth; err == nil && g != nil && len(g.Signed) > len(p.Plan.Growth) {
		err = fmt.Errorf("the network has grown since %s was written: give this machine its share again", p.File(deploy.ManifestFile))
	}
	if err == nil {
		err = run(p)
	}
	if err != nil {
		p.sayLastWords(err)
	}
	return err
}

// Abort ends the process at once, from any goroutine.
func (p *Process) Abort(cause error) {
	p.sayLastWords(cause)
	p.Log.Error("stopping", "error", cause)
	p.log.Flush()
	os.Exit(1)
}

// Reopen ends the process at once, from any goroutine, so that it is started again under a later plan.
func (p *Process) Reopen(next *roster.Plan) {
	layout := p.Layout
	layout.Plan = next
	cause := "the plan has been amended"
	if next.Edition() == p.Plan.Edition() || p.Plan.Becomes(next) {
		cause = "it starts again"
	}
	p.Log.Info(cause, "edition", next.Edition())
	p.say(sign{LastWords: &exitReason{Cause: cause, Amended: true, Removed: !layout.Has(p.Self)}})
	if p.truth != nil {
		_ = p.truth.Close()
	}
	p.log.Flush()
	os.Exit(0)
}

func (p *Process) sayLastWords(cause error) {
	text, _, _ := strings.Cut(cause.Error(), "\n")
	if errors.Is(cause, syscall.ENOSPC) || errors.Is(cause, syscall.EDQUOT) {
		text = "its disk is full, so free some space first: " + text
	}
	p.say(sign{LastWords: &exitReason{Cause: text, Damaged: errors.Is(cause, pebbledisk.ErrDamaged)}})
}

// Notify has the supervisor tell the operator what the process has done.
func (p *Process) Notify(format string, args ...any) {
	p.say(sign{Notice: fmt.Sprintf(format, args...)})
}

// DataDir returns where the process keeps its store.
func (p *Process) DataDir() string { return p.FileOf(p.Self, deploy.StoreDir) }

// Troubles returns the faults in force.
func (p *Process) Troubles() fault.Troubles { return *p.troubles.Load() }

// OutsideTroubles says what fails around the process, for the status.
func (p *Process) OutsideTroubles() api.Troubles {
	return api.TroubleLog.If(p.log.Failing()) | api.TroubleOutput.If(p.outputFails.Load()) | api.TroubleBuffers.If(p.links.BuffersCapped())
}

// Truth opens the process's truth log: nil if none is kept.
func (p *Process) Truth() (truth.Sink, error) {
	if !p.Launch.Record {
		return nil, nil
	}
	var err error
	if p.truth == nil {
		p.truth, err = truth.Create(p.TruthDir(), fmt.Sprintf("%s-%d", p.Self.Role, p.Self.Index))
	}
	return p.truth, err
}

// Hooks let a process follow its orders. Each may be nil.
type Hooks struct {
	// Troubled is called at the start, and when Troubles has changed.
	Troubled func()
	Snapshot func(dir string) error
	// Strike does a fault to sensors in the field.
	Strike func(scenario.Fault)
	Grow   func() error
	Halt   func() error
	Renew  func(transport.Identity) error
	// AwaitReady returns once the process can do its work.
	AwaitReady func(context.Context)
}

// Serve runs the process's work, and follows orders, until either ends. It
// does not wait for the work to wind down: a process must survive a crash at
// any point, so it has nothing to save.
func (p *Process) Serve(ctx context.Context, hooks Hooks, work func(context.Context) error) error {
	if hooks.Troubled != nil {
		hooks.Troubled()
	}
	p.hooks = hooks
	close(p.serving)
	p.Announce()
	go func() { p.ended <- work(ctx) }()
	go func() {
		if hooks.AwaitReady != nil {
			hooks.AwaitReady(ctx)
		}
		p.say(sign{Ready: true})
	}()
	var err error
	select {
	case <-ctx.Done():
	case err = <-p.ended:
	}
	if p.truth != nil {
		err = errors.Join(err, p.truth.Close())
	}
	return err
}

// Announce tells the supervisor that the process runs, and begins to follow its orders. A process calls it
// if it has long to go until Serve, since the supervisor can do nothing else with it meanwhile.
func (p *Process) Announce() {
	p.announced.Do(func() {
		p.say(sign{Started: true})
		go func() {
			for o := new(order); p.orders.Decode(o) == nil; o = new(order) {
				p.say(p.follow(o))
			}
			if !reached(p.serving) {
				p.log.Flush()
				os.Exit(0)
			}
			p.ended <- nil
		}()
	})
}

func (p *Process) follow(o *order) sign {
	var hooks Hooks
	if reached(p.serving) || o.Field != nil || o.Grown || o.Halt || o.Certificate != nil || o.Snapshot != "" {
		<-p.serving
		hooks = p.hooks
	}
	p.troubles.Store(&o.Troubles)
	p.impair()
	if hooks.Troubled != nil {
		hooks.Troubled()
	}
	if o.Placement != nil {
		p.followPlacement(*o.Placement)
	}
	if o.Field != nil {
		hooks.Strike(*o.Field)
	}
	if o.Grown {
		if err := hooks.Grow(); err != nil {
			return sign{Done: o.ID, Error: err.Error()}
		}
	}
	if o.Halt {
		if err := hooks.Halt(); err != nil {
			return sign{Done: o.ID, Error: err.Error()}
		}
	}
	if o.OutputFails != nil {
		p.outputFails.Store(*o.OutputFails)
	}
	if o.Certificate != nil {
		if err := hooks.Renew(*o.Certificate); err != nil {
			p.Notify("keeps its old certificate: %v", err)
		}
	}
	if o.Snapshot != "" {
		if err := hooks.Snapshot(o.Snapshot); err != nil {
			return sign{Done: o.ID, Error: err.Error()}
		}
	}
	return sign{Done: o.ID}
}

func (p *Process) say(s sign) {
	p.mu.Lock()
	defer p.mu.Unlock()
	_ = p.signs.Encode(s) // without a supervisor the orders end too
}
