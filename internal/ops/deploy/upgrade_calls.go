package deploy

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"

	"example.com/levee/internal/platform/release"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
)

// A later release's command makes these calls to this release's supervisors, so they may only be added to.
//
// GET /upgrade gives a MachineState. POST /upgrade begins with an UpgradeOrder, and the machine sends its reply's
// header once it is prepared. The call stays open: `true` then has the machine restart, and anything else calls that off.
// So all that is slow or may fail comes first, and an order lives no longer than the TLS session in which the
// root has proved itself. DELETE /upgrade, with an UpgradeOrder for its era, removes the fallback.
// PUT /upgrade, with the same, raises the directory's format, after which no earlier release can take over.
const upgradePath = "/upgrade"

// MachineState is how far a machine has come.
type MachineState struct {
	// Run is new at each start of the supervisor.
	Run     string
	Program release.Program
	// Ready means that the start has ended, and Leaving that an order is being carried out.
	Ready, Leaving bool
	Running        []message.Addr
	// Failure is why the last order left it with this program.
	Failure string
	// NewShare says that one under a new root waits for the next start.
	NewShare bool `json:",omitempty"`
}

// UpgradeOrder names the program to run: the installed one or, with Back, the fallback's.
type UpgradeOrder struct {
	Era, ManifestEra revision.Era
	Program          release.Program
	Back             bool
}

// CheckOrder refuses one from the other side of a restore.
func (d *Directory) CheckOrder(o UpgradeOrder) error {
	return d.checkEra(Update{Era: o.Era, Manifest: manifest{Era: o.ManifestEra}})
}

// each calls the machines all at once, and returns their failures in order.
func (u *Upgrade) each(hosts []Host, call func(int, remote) error) []error {
	failures := make([]error, len(hosts))
	var calls sync.WaitGroup
	for i, h := range hosts {
		calls.Go(func() {
			machine, err := u.supervisor(h)
			if failures[i] = err; err == nil {
				failures[i] = call(i, machine)
			}
		})
	}
	calls.Wait()
	return failures
}

func (u *Upgrade) supervisor(h Host) (remote, error) {
	if u.network.Spread() {
		return u.remote(u.network, h)
	}
	info, err := ReadInfo(u.Dir)
	if err != nil {
		return remote{}, err
	}
	return remote{name: h.Name, addresses: []string{strings.TrimPrefix(info.Supervisor, "http://")}, token: info.SupervisorToken}, nil
}

// states leaves out the machines that do not answer.
func (u *Upgrade) states(ctx context.Context, hosts []Host) (_ map[string]MachineState, silence error) {
	ctx, cancel := context.WithTimeout(ctx, cutTimeout)
	defer cancel()
	replies, states := make([]MachineState, len(hosts)), map[string]MachineState{}
	failures := u.each(hosts, func(i int, machine remote) error {
		reply, err := machine.call(ctx, http.MethodGet, upgradePath, nil)
		if err != nil && strings.HasSuffix(err.Error(), "404 page not found") {
			return fmt.Errorf("%s runs 0.4.0 or earlier, which is upgraded by hand: see Upgrading in CHANGELOG.md", machine.name)
		} else if err != nil {
			return err
		}
		return errors.Join(json.NewDecoder(io.LimitReader(reply, 16<<20)).Decode(&replies[i]), reply.Close())
	})
	for i, h := range hosts {
		if failures[i] == nil {
			states[h.Name] = replies[i]
		}
	}
	return states, errors.Join(failures...)
}

// stamped returns an order of the root's era.
func (u *Upgrade) stamped(o UpgradeOrder) io.Reader {
	o.Era, o.ManifestEra = u.network.issuer.book.State().Era, u.network.Era()
	text, _ := json.Marshal(o) // strings and numbers always encode
	return bytes.NewReader(text)
}

// tell makes one call to each machine, with an order that gives only the root's era.
func (u *Upgrade) tell(ctx context.Context, hosts []Host, method string) error {
	ctx, cancel := context.WithTimeout(ctx, updateTimeout)
	defer cancel()
	return errors.Join(u.each(hosts, func(_ int, machine remote) error {
		reply, err := machine.call(ctx, method, upgradePath, u.stamped(UpgradeOrder{}))
		if err != nil {
			return err
		}
		return reply.Close()
	})...)
}

// order restarts the machines if every one of them is prepared to, and otherwise none.
func (u *Upgrade) order(ctx context.Context, hosts []Host, orderFor func(Host) UpgradeOrder) error {
	calls, hangUp := context.WithTimeout(context.WithoutCancel(ctx), updateTimeout)
	defer hangUp()
	commit := context.AfterFunc(ctx, hangUp)
	words, replies := make([]io.WriteCloser, len(hosts)), make([]io.ReadCloser, len(hosts))
	err := errors.Join(u.each(hosts, func(i int, machine remote) (err error) {
		rest, word := io.Pipe()
		words[i] = word
		// net/http reports a broken call only once its body has ended.
		machine.hungUp = func() { _ = word.Close() }
		context.AfterFunc(calls, machine.hungUp)
		replies[i], err = machine.call(calls, http.MethodPost, upgradePath, struct {
			io.Reader
			io.Closer
		}{io.MultiReader(u.stamped(orderFor(hosts[i])), rest), rest})
		return err
	})...)
	if !commit() || err != nil {
		return errors.Join(ctx.Err(), err)
	}
	var telling sync.WaitGroup
	for i := range hosts {
		telling.Go(func() { // its state shows whether a machine has heard
			_, _ = io.WriteString(words[i], "true\n")
			_ = words[i].Close()
			_, _ = io.CopyN(io.Discard, replies[i], maxRefusal)
		})
	}
	telling.Wait()
	return nil
}
