package deploy

import (
	"errors"
	"slices"
	"testing"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
)

func TestAddedProcessesGetSeatsAndAddedSensorsWaitForTheirKeys(t *testing.T) {
	d := planned(t, t.TempDir(), 8, machines(5))
	first := d.ByHost()
	r, err := d.OpenRoot()
	if err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	for i, a := range []roster.Amendment{{Replicas: 4}, {Growth: &roster.Growth{Subregions: 200, Sensors: 2, Spares: 1, From: 9}}, {Replicas: 1}, {Replicas: 3}} {
		next := *r.Directory
		a.Edition = i + 1
		if next.Plan, err = r.Plan.Amended(a); err != nil {
			t.Fatal(err)
		}
		seats, err := next.seatAdded(r.Layout, r.State(), func(string) bool { return true })
		if err = errors.Join(err, r.Revise(nil, revision.Change{Amend: &a, Place: seats})); err != nil {
			t.Fatal(err)
		}
	}
	if d, err = Open(d.Path); err != nil {
		t.Fatal(err)
	}
	addresses := map[string]bool{}
	for host, processes := range d.ByHost() {
		for _, who := range processes {
			together := func(i int) bool { return d.HostOf(message.Addr{Role: who.Role, Index: i}) == host }
			if host == "" || slices.ContainsFunc(d.apartFrom(who), together) || HasPort(who.Role) && addresses[d.Address(who)] {
				t.Fatalf("%s is at %q on %q", who, d.Address(who), host)
			}
			addresses[d.Address(who)] = addresses[d.Address(who)] || HasPort(who.Role)
			if who != message.ControlAddr(1) && d.origin().Has(who) && !slices.Contains(first[host], who) {
				t.Errorf("%s has moved", who)
			}
		}
	}
	moves, err := d.replan(d.Hosts()[1:], func(string) bool { return true })
	if err != nil || len(moves) < len(d.On(d.Hosts()[0].Name)) || slices.ContainsFunc(moves, func(m Move) bool { return !d.Has(m.Who) }) {
		t.Errorf("to remove a machine it would make the moves %v (%v)", moves, err)
	}
	for steps, want := range []int{d.Plan.Origin().IDs(), d.Plan.IDs()} {
		keyed := 0
		if err := r.release(steps); err != nil {
			t.Fatal(err)
		}
		for i := range r.Count(message.Sensors) {
			k, _ := r.keysOf(message.Addr{Role: message.Sensors, Index: i}, r.issuer)
			keyed += len(k.Sensors)
		}
		if keyed != want {
			t.Errorf("with %d steps released, %d sensors have keys, not %d", steps, keyed, want)
		}
	}
}
