// Package cluster runs a network as real processes: the supervisor of one machine's
// share, each process's side of that, and the faults done to them.
package cluster

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/levee/internal/net/transport"
	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/world/fault"
	"example.com/levee/internal/world/scenario"
	"example.com/levee/internal/world/truth"
)

// Options say what to run.
type Options struct {
	Dir string
	// Scenario makes a new network, and must be the one that an existing
	// directory holds. If nil, the directory's is used, or else the default.
	Scenario *scenario.Scenario
	// Host runs one machine's share of a network made by Create.
	Host string

	// Listen is the first control process's address on a single machine.
	// Empty means DefaultPort on loopback, or any free port if that is taken.
	Listen string
	// Certificate replaces the API's own.
	Certificate *transport.Identity
	// CertificateUnread says that one is wanted, and could not be read. The API shows its own until RenewCertificate.
	CertificateUnread bool
	// Webhook replaces the network's, for later starts too, unless this machine was last given the same. webhook.None ends it.
	Webhook string
	// Record keeps a truth log. deploy.Options.Record says when to.
	Record bool

	// Executable is the levee binary. The default is this one.
	Executable string
	// Succession, if set, takes the orders of `levee upgrade`.
	Succession *Succession
	// Notify, if set, is told of each fault and unexpected exit. It must not block.
	Notify func(message string)
	// OutputFails, if set, reports whether those notices reach nobody.
	OutputFails func() bool
	// StopOnDeath makes Start fail if any process does. Later, one that dies is started again,
	// and Deaths tells of one for which that does not help. A crash then needs no operator; the time
	// that this saves was not measured. It is off because a repeated death ends the machine's whole
	// share, and only a service manager would start that again. Turn it on under one.
	// See journal/supervisor.md.
	StopOnDeath bool
}

// Cluster supervises one machine's processes.
type Cluster struct {
	options Options
	// runningProgram, if set, is run under the name of options.Executable.
	runningProgram string
	// onProbation is set if an upgrade has brought this program, and no earlier start of it has ended.
	onProbation bool
	// webhookGiven is set if this start was given a webhook.
	webhookGiven bool
	// webhookOrder names the start at which this machine was last given a webhook.
	webhookOrder revision.WebhookOrder
	// muted turns off, for this run, a webhook that was set as a setting.
	muted bool
	// dir is replaced when the plan or the placement changes.
	dir      atomic.Pointer[deploy.Directory]
	scenario *scenario.Scenario
	// killed is set if the last supervisor here did not stop in order.
	killed bool
	// resumed is set if the directory held the network, abandoned if a new one failed to start.
	resumed, abandoned bool
	lock               io.Closer
	api                *apiPorts
	renewal            atomic.Pointer[renewal]
	truth              *truth.Writer

	// running has the members, which change when processes move.
	running atomic.Pointer[[]*member]
	// updating is held while they start, change or stop. It guards rootServer.
	updating   sync.Mutex
	rootServer *http.Server

	// savingShare is held while one under a new root is written.
	savingShare sync.Mutex

	// lines is empty on a single machine.
	lines       []*deploy.Line
	switchboard deploy.Switchboard

	// ctx ends when the cluster is told to stop.
	ctx        context.Context
	cancel     context.CancelFunc
	background sync.WaitGroup
	stop       func() error
	deaths     chan error
	pastRead   chan struct{}

	mu        sync.Mutex
	info      deploy.Info
	published bool
}

// member is a process's place in the cluster, through all its runs.
type member struct {
	who message.Addr
	pid atomic.Int64

	// mu is held throughout a fault, and guards the rest.
	mu     sync.Mutex
	child  *child
	faults fault.Process
	// failure is why it is not running, unless a fault is.
	failure error
	// rebuilds is its restarts for a damaged store, and revived when it was last restarted for another death.
	rebuilds rebuilds
	revived  time.Time
}

// Start runs the processes and returns once they can answer. ctx bounds the
// start alone; call Stop afterwards.
func Start(ctx context.Context, o Options) (*Cluster, error) {
	c := &Cluster{options: o, deaths: make(chan error, 1), pastRead: make(chan struct{})}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.stop = sync.OnceValue(c.shutDown)
	c.running.Store(new([]*member))
	err := c.start(ctx)
	if c.endProbation(); err != nil {
		c.abandoned = c.Directory() != nil && !c.resumed
		if ctx.Err() == nil && o.Succession != nil && o.Succession.FallBack(err) {
			c.notify("going back to the last program: %v", err)
		}
		return nil, errors.Join(err, c.Stop())
	}
	return c, nil
}

func (c *Cluster) start(ctx context.Context) (err error) {
	c.updating.Lock()
	defer c.updating.Unlock()
	if c.options.Executable == "" {
		c.runningProgram = runningProgram
		c.options.Executable, err = os.Executable()
		if err != nil {
			return err
		}
	}
	if err := c.openDirectory(ctx); err != nil {
		return err
	}
	var members []*member
	for _, who := range c.Directory().On(c.options.Host) {
		if c.Directory().AwaitsKeys(who) {
			c.notify("%s has no keys yet: give 'levee grow' or 'levee hosts apply' again", who)
			continue
		}
		members = append(members, c.newMember(who))
	}
	c.running.Store(&members)
	c.info = c.Directory().BlankInfo()
	if err := c.openAPI(); err != nil {
		return err
	}
	if c.options.Record {
		c.truth, err = truth.Create(c.Directory().TruthDir(), "supervisor-"+cmp.Or(c.options.Host, "0"))
		if err != nil {
			return err
		}
		c.recordStart()
	}
	if c.options.Host != "" {
		c.lines = []*deploy.Line{c.Directory().Line(c.ctx), c.Directory().PinnedLine(c.ctx)}
		for _, line := range c.lines {
			c.serveRoot(line, "")
		}
		if err := c.Directory().CheckPin(); err != nil {
			c.notify("'levee replace-root' cannot reach this machine: %v", err)
		}
		if err := c.listenForRoot(); err != nil {
			c.notify("%v", err)
		}
	}
	if err := c.startAll(ctx); err != nil {
		return err
	}
	c.addChecksums()
	c.raiseFormat()
	c.info.SupervisorToken = rand.Text()
	c.info.Supervisor, err = c.serveFaults()
	if err != nil {
		return err
	}
	c.background.Go(c.followSchedule)
	if err := c.awaitWatermark(ctx); err != nil {
		return err
	}
	c.mu.Lock()
	c.published = true
	c.mu.Unlock()
	c.background.Go(c.keepPublished)
	c.background.Go(c.watchOutput)
	c.background.Go(c.watchPast)
	c.background.Go(c.runGauge)
	return c.publish()
}

// awaitWatermark lets a new network on one machine account for its first
// readings. Until then every answer would be unavailable.
func (c *Cluster) awaitWatermark(ctx context.Context) error {
	plan := c.Directory().Plan
	wait := time.Until(plan.Start.Add(plan.Lag + time.Second).UTC())
	if wait <= 0 || c.options.Host != "" {
		return nil
	}
	c.notify("%d processes run; the watermark reaches the first readings in %v", len(c.members()), wait.Round(time.Second))
	select {
	case <-time.After(wait):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// openDirectory locks the directory, and makes a network there if it has none.
func (c *Cluster) openDirectory(ctx context.Context) (err error) {
	o := &c.options
	if o.Host != "" {
		o.Dir, err = deploy.FindShare(o.Dir, o.Host)
		if err != nil {
			return err
		}
	}
	if err := deploy.RefuseFallback(o.Dir); err != nil {
		return err
	}
	if err := deploy.RefuseRoot(o.Dir); err != nil {
		return err
	}
	c.lock, err = deploy.Lock(o.Dir)
	if err != nil {
		return err
	}
	if installed, err := deploy.InstallNewShare(o.Dir); err != nil {
		return fmt.Errorf("the keys of the new root cannot be installed: %w", err)
	} else if installed {
		c.notify("this machine now has the new root")
	}
	dir, err := deploy.Open(o.Dir)
	c.resumed = !errors.Is(err, deploy.ErrNoNetwork)
	if !c.resumed {
		if o.Scenario == nil {
			o.Scenario, err = scenario.Load("demo", scenario.Overrides{})
			if err != nil {
				return err
			}
		}
		dir, err = Create(o.Dir, o.Scenario, WithPast(ctx, o.Scenario, func(message string) { c.notify("%s", message) }))
	} else if err == nil {
		dir, err = dir.CatchUp()
	}
	if err != nil {
		return err
	}
	c.dir.Store(dir)
	if err := c.beginProbation(); err != nil {
		return err
	}
	c.discardTransit()
	if err := dir.NoteRunsHere(); err != nil {
		c.notify("a copy of this directory will not know that it is one: %v", err) // the disk may be full
	}
	c.scenario, err = ReadScenario(dir)
	if err != nil {
		return err
	}
	switch {
	case len(c.Directory().Hosts()) > 0 && o.Host == "":
		return fmt.Errorf("%s was made for several machines: name this one with --host", o.Dir)
	case o.Scenario != nil && !sameSettings(o.Scenario, c.scenario):
		return fmt.Errorf("%s holds a network of %d subregions with other settings: resume it with 'levee up --dir %[1]s' alone, or use another --dir",
			o.Dir, c.Directory().Plan.Subregions())
	case o.Record && o.Host != "" && !c.Directory().Records():
		return errors.New("to keep a truth log on several machines, give --record to 'levee init'")
	}
	if o.Scenario != nil && o.Scenario.Deployment.Webhook != c.scenario.Deployment.Webhook { // the one that it began with is no new order
		o.Webhook = cmp.Or(o.Webhook, o.Scenario.Deployment.Webhook)
	}
	if err := c.keepWebhook(); err != nil {
		return err
	}
	if err := c.forgetWebhook(); err != nil {
		c.notify("the webhook's URL is still on this machine: %v", err)
	}
	o.Record = o.Record || c.Directory().Records()
	_, err = os.Stat(dir.File(deploy.InfoFile))
	c.killed, c.published = err == nil, true // a cluster.json left by a crash names dead processes
	return c.unpublish()
}

func sameSettings(a, b *scenario.Scenario) bool {
	a, b = a.WithoutSecrets(), b.WithoutSecrets()
	a.Past.Overrun = b.Past.Overrun
	if b.Layout.Districts == nil && a.Layout.SharesEqually() { // a built-in scenario had none in earlier releases
		a.Layout.Districts = nil
	}
	textA, errA := a.YAML()
	textB, errB := b.YAML()
	return errA == nil && errB == nil && bytes.Equal(textA, textB)
}

func (c *Cluster) notify(format string, args ...any) {
	if c.options.Notify != nil {
		c.options.Notify(fmt.Sprintf(format, args...))
	}
}

// Directory returns where the cluster lives.
func (c *Cluster) Directory() *deploy.Directory { return c.dir.Load() }

// Plan returns the network's roster.
func (c *Cluster) Plan() *roster.Plan { return c.Directory().Plan }

// Scenario returns what the cluster runs.
func (c *Cluster) Scenario() *scenario.Scenario { return c.scenario }

// Resumed reports whether the directory held the network before Start.
func (c *Cluster) Resumed() bool { return c.resumed }

func (c *Cluster) members() []*member { return *c.running.Load() }

func (c *Cluster) member(who message.Addr) *member {
	members := c.members()
	if i := slices.IndexFunc(members, func(m *member) bool { return m.who == who }); i >= 0 {
		return members[i]
	}
	return nil
}

// Stop ends every process and frees the directory.
func (c *Cluster) Stop() error { return c.stop() }

func (c *Cluster) shutDown() error {
	c.cancel()
	c.updating.Lock()
	defer c.updating.Unlock()
	err := c.unpublish()
	c.background.Wait()
	// Control goes first, so that it raises no alarm about the others.
	c.eachOf(c.stopMember, message.Control, message.Gateway)
	c.eachOf(c.stopMember, message.Storage, message.Radio)
	c.handOver()
	c.eachOf(c.stopMember, message.Sensors)
	if c.api != nil {
		c.api.close()
	}
	if c.truth != nil {
		err = errors.Join(err, c.truth.Close())
	}
	if c.abandoned {
		err = errors.Join(err, c.Directory().Discard())
	}
	if c.lock != nil {
		err = errors.Join(err, c.lock.Close())
	}
	return err
}

// eachOf does something to the members of some roles, side by side.
func (c *Cluster) eachOf(do func(*member), roles ...message.Role) {
	var group sync.WaitGroup
	for _, m := range c.members() {
		if slices.Contains(roles, m.who.Role) {
			group.Go(func() { do(m) })
		}
	}
	group.Wait()
}

func (c *Cluster) stopMember(m *member) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.child.running() {
		m.child.stop()
		m.pid.Store(0)
		if c.options.Host != "" { // the rest of the network goes on without it
			m.faults.Died()
		}
	}
}
