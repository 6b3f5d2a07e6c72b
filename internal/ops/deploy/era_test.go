package deploy

import (
	"crypto/tls"
	"errors"
	"path/filepath"
	"testing"
	"time"

	"example.com/levee/internal/net/transport"
	"example.com/levee/internal/platform/files"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
)

// acrossARestore returns a network that has shortened its retention since a backup, and the restore of that.
func acrossARestore(t *testing.T) (lost, restored authority) {
	lost = newAuthority(t, planned(t, t.TempDir(), 8, machines(4)).Path)
	saved := t.TempDir()
	lost.must(lost.now().SavePlan(saved))
	lost.sign(func(r *Root) error {
		return r.Revise(nil, revision.Change{Amend: &roster.Amendment{Edition: 1, Retention: 6 * time.Hour}})
	})
	plan, err := Open(saved)
	lost.must(err)
	d, err := plan.Restore(t.Context(), t.TempDir(), Restoring{Field: ReadField, Fill: func(int, string) error { return nil }})
	lost.must(err)
	return lost, newAuthority(t, d.Path)
}

func (a authority) installOn(share *Directory) error {
	u, err := a.now().update(share.Share())
	a.must(err)
	_, err = share.Install(u)
	return err
}

func TestAMachineTakesAShareOnlyFromItsOwnEra(t *testing.T) {
	lost, restored := acrossARestore(t)
	for _, h := range machines(4) {
		for i, own := range []authority{lost, restored} {
			share, other := own.share(h.Name), []authority{restored, lost}[i]
			if err := other.installOn(share); !errors.Is(err, ErrOtherEra) {
				t.Errorf("%s of network %d, given the other's share: %v", h.Name, i, err)
			}
			after, err := Open(share.Path)
			if own.must(err); after.Plan.Retention != share.Plan.Retention {
				t.Errorf("its retention has become %v", after.Plan.Retention)
			}
			own.must(own.installOn(share))
		}
	}
}

func TestAMachineTakesARecordOfAnUnfinishedChangeOnlyFromItsOwnEra(t *testing.T) {
	lost, restored := acrossARestore(t)
	share := lost.share(machines(4)[0].Name)
	lost.must(share.TakeDisturbed(Disturbed{Subregions: []int{1}}))
	err := share.TakeDisturbed(Disturbed{Era: restored.now().Era()})
	if kept, _ := ReadDisturbed(share.Path); !errors.Is(err, ErrOtherEra) || len(kept.Subregions) != 1 {
		t.Errorf("it keeps %+v (%v)", kept, err)
	}
}

func TestASurvivorThatAnEarlierReleaseLetInLeavesTheLostNetworksPlanAndRootBehind(t *testing.T) {
	lost, restored := acrossARestore(t)
	share, state := lost.share("m3"), restored.now().issuer.book.State()
	for _, who := range share.On("m3") {
		lost.must(files.WriteJSON(share.FileOf(who, revisionsFile), state.Signed()))
	}
	share, err := Open(share.Path)
	lost.must(err)
	want := restored.now().Plan.Retention
	if got := share.Under(state).Plan.Retention; got != want || share.Plan.Retention == want {
		t.Errorf("it runs with a retention of %v", got)
	}
	if err := lost.installOn(share); !errors.Is(err, ErrOtherEra) {
		t.Errorf("given the lost network's share: %v", err)
	}
	restored.must(restored.installOn(share))
	after, err := Open(share.Path)
	if lost.must(err); after.Plan.Retention != want || after.Era() != state.Era {
		t.Errorf("its share has a retention of %v and era %d", after.Plan.Retention, after.Era())
	}
	if _, err := lost.revise(func(r *Root) error { return r.Learn(state.Signed()) }); !errors.Is(err, ErrOtherEra) {
		t.Errorf("the lost network's root, told of the restore: %v", err)
	}
}

func TestOnlyAMachineOfTheSameEraGetsALine(t *testing.T) {
	a, _ := newExchange(t)
	share := a.share("m1")
	supervise(t, share, share.Line(t.Context()), "real")
	a.askThrough(a.Wanted[1])

	real, err := Open(a.Dir)
	a.must(err)
	restored, err := real.Restore(t.Context(), t.TempDir(), Restoring{Field: ReadField, Fill: fillWithAFile})
	a.must(err)
	root, err := restored.OpenRoot()
	a.must(err)
	_, err = root.Rekey(nil, root.On("m1")[0]) // so its machine's certificate outranks the real one
	a.must(errors.Join(err, root.Close()))
	path := filepath.Join(t.TempDir(), "m1")
	a.must(restored.WriteShare("m1", path, ReadField))
	practice, err := Open(path)
	a.must(err)
	if line, err := practice.Line(t.Context()).open(t.Context(), a.Wanted[0]); err == nil {
		_ = line.Close()
		t.Fatal("the copy's machine has opened a line at the real switchboard")
	}
	switchboard, err := Open(restored.SharePath("replica"))
	a.must(err)
	if _, err := switchboard.proveSwitchboard(new(tls.ClientHelloInfo)); !errors.Is(err, ErrOtherEra) {
		t.Errorf("to a machine of the lost network, a restored switchboard says: %v", err)
	}
	if got := a.askThrough(a.Wanted[1]); got != "real" {
		t.Errorf("the call is answered by %q", got)
	}
}

// asEarlierRestore takes out of a directory's manifest what an earlier release's restore did not write.
func (a authority) asEarlierRestore(d *Directory) *Directory {
	m := d.manifest
	m.Era, m.Stamped = 0, false
	a.must(files.RewriteChecked(d.File(ManifestFile), m))
	d, err := Open(d.Path)
	a.must(err)
	return d
}

func TestAMachineThatAnEarlierReleaseRestoredGetsALineOnlyInItsOwnNetwork(t *testing.T) {
	a, _ := newExchange(t)
	real, err := Open(a.Dir)
	a.must(err)
	restored, err := real.Restore(t.Context(), t.TempDir(), Restoring{Field: ReadField, Fill: fillWithAFile})
	a.must(err)
	shareOf := func(host string) *Directory {
		share, err := Open(restored.SharePath(host))
		a.must(err)
		return a.asEarlierRestore(share)
	}
	machine := shareOf("m1")
	if machine.Era() != 0 || machine.KnownEra() != restored.Era() || a.asEarlierRestore(restored).KnownEra() != restored.Era() {
		t.Errorf("the share is of era %d, and knows of %d", machine.Era(), machine.KnownEra())
	}
	if line, err := machine.Line(t.Context()).open(t.Context(), a.Wanted[0]); err == nil {
		_ = line.Close()
		t.Error("the copy's machine has opened a line at the real switchboard")
	}
	named := new(tls.Config)
	transport.NameEra(named, int(machine.KnownEra()))
	if _, err := shareOf("replica").proveSwitchboard(&tls.ClientHelloInfo{SupportedProtos: named.NextProtos}); err != nil {
		t.Errorf("its own switchboard says: %v", err)
	}
}

func TestASurvivorThatRefusesTheLostNetworksOldControlCertificatesTakesTheRestoredOnes(t *testing.T) {
	restored, err := planned(t, t.TempDir(), 6, machines(4)).Restore(t.Context(), t.TempDir(), Restoring{Field: ReadField, Fill: fillWithAFile})
	if err != nil {
		t.Fatal(err)
	}
	who := message.ControlAddr(0)
	shown := func() int {
		share, err := Open(restored.HomeOf(who))
		if err != nil {
			t.Fatal(err)
		}
		k, err := share.ReadKeys(who)
		if err != nil {
			t.Fatal(err)
		}
		return k.Identity.Generation()
	}
	lost := revision.Era(0).After(100)
	first := shown()
	root, err := restored.OpenRoot()
	if err == nil {
		_, err = root.Rekey(nil, who)
		err = errors.Join(err, root.Close())
	}
	if err != nil || first < lost || shown() <= first {
		t.Errorf("its generation is %d, and %d after a rekey (%v)", first, shown(), err)
	}
}
