package deploy

import (
	"context"
	"errors"
	"slices"
	"testing"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
)

// Another operator's growth comes to light only as the change of machines ends.
func TestNoMachineIsRemovedUnderAProcessThatHasJustBeenAdded(t *testing.T) {
	a := newAuthority(t, planned(t, t.TempDir(), 8, machines(4)).Path)
	before := a.now()
	grown := a.amend(roster.Amendment{Growth: &roster.Growth{Subregions: 1, Sensors: 2, From: 9}})
	host := grown.HostOf(storage(8))
	a.Wanted = slices.DeleteFunc(machines(4), func(h Host) bool { return h.Name == host })
	a.Publish = func(context.Context, *Root) error { return nil }
	a.silent, a.left = map[string]error{}, map[string][]message.Addr{}
	for _, h := range machines(4) {
		a.silent[h.Name] = errors.New("it is not called")
	}
	if err := a.finish(t.Context(), before); !errors.Is(err, ErrUnfinished) || a.now().Removed(host) {
		t.Errorf("%s has been removed: %v, after: %v", host, a.now().Removed(host), err)
	}
}

func TestGrowthIsNotDoneWhileAnAddedProcessHasNoFitMachine(t *testing.T) {
	for name, meanwhile := range map[string]func(a authority, host string){
		"its machine was removed": func(a authority, host string) {
			a.sign(func(r *Root) error {
				h, err := r.Host(host)
				line := r.changes.line(h, true)
				line.Removed = true
				return errors.Join(err, r.Revise(nil, revision.Change{Place: &revision.Placement{Machines: map[string]revision.Machine{host: line}}}))
			})
		},
		"a neighbour moved there": func(a authority, host string) { a.move(storage(7), host) },
	} {
		a := newAuthority(t, planned(t, t.TempDir(), 8, machines(4)).Path)
		grown := a.amend(roster.Amendment{Growth: &roster.Growth{Subregions: 1, Sensors: 2, From: 9}})
		all := func(string) bool { return true }
		a.must(grown.checkAdded(all))
		meanwhile(a, grown.HostOf(storage(8)))
		if err := a.now().checkAdded(all); !errors.Is(err, ErrUnfinished) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestTwoProcessesAtOnePortAreReportedAndParted(t *testing.T) {
	a := newAuthority(t, planned(t, t.TempDir(), 8, machines(4)).Path)
	control, radio := message.ControlAddr(0), message.Addr{Role: message.Radio}
	a.sign(func(r *Root) error {
		h, offset := r.locate(control)
		return r.Revise(nil, revision.NewMove(r.State(), radio.Process(), h.Name, r.changes.line(h, false), offset))
	})
	all := func(string) bool { return true }
	if err := a.now().checkAdded(all); !errors.Is(err, ErrUnfinished) {
		t.Errorf("at one port: %v", err)
	}
	a.Wanted = machines(4)
	a.sign(a.signLines)
	d := a.now()
	if err := d.checkAdded(all); err != nil || d.HostOf(radio) != d.HostOf(control) {
		t.Errorf("afterwards: %v, with %s on %s", err, radio, d.HostOf(radio))
	}
}
