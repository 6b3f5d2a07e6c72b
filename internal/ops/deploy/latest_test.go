package deploy

import (
	"os"
	"slices"
	"testing"

	"example.com/levee/internal/platform/files"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
)

func TestAnOperatorWhoHasBeenOvertakenTakesNoMachineBack(t *testing.T) {
	a := newAuthority(t, planned(t, t.TempDir(), 8, machines(4)).Path)
	share := a.share("m1")
	earlier, err := a.amend(roster.Amendment{Replicas: 1}).update("m1")
	a.must(err)
	later, err := a.amend(roster.Amendment{Replicas: 3}).update("m1")
	a.must(err)
	for _, u := range []Update{later, earlier} {
		_, err := share.Install(u)
		a.must(err)
		share = share.After(u)
	}
	if share, err = Open(share.Path); err != nil || share.Plan.Replicas != 3 {
		t.Errorf("the share has %d replicas (%v)", share.Plan.Replicas, err)
	}
}

func TestAnOldManifestCatchesUpWithTheRevisionsBesideIt(t *testing.T) {
	for name, change := range map[string]func(authority){
		"growth": func(a authority) {
			a.amend(roster.Amendment{Growth: &roster.Growth{Subregions: 8, Sensors: 2, From: 9}})
		},
		"a move": func(a authority) { a.move(storage(0), "m3") },
	} {
		a := newAuthority(t, planned(t, t.TempDir(), 8, machines(4)).Path)
		old := a.share("m3")
		change(a)
		share := a.share("m3")
		want := share.On("m3")
		a.must(files.WriteJSON(share.FileOf(storage(3), revisionsFile), a.now().issuer.book.State().Signed()))
		a.must(files.RewriteChecked(share.File(ManifestFile), old.manifest))
		share, err := Open(share.Path)
		a.must(err)
		_, err = share.CatchUp()
		a.must(err)
		if share, err = Open(share.Path); err != nil || !slices.Equal(share.On("m3"), want) || slices.Equal(old.On("m3"), want) {
			t.Fatalf("after %s it runs %v, not %v (%v)", name, share.On("m3"), want, err)
		}
		for _, who := range want {
			whole := share.AwaitsKeys(who)
			a.must(os.RemoveAll(share.File(ProcessDir(who))))
			if whole || share.AwaitsKeys(who) == slices.Contains(old.On("m3"), who) {
				t.Errorf("after %s, %s awaits keys: %v, and without its folder: %v", name, who, whole, share.AwaitsKeys(who))
			}
		}
	}
}

func TestTheBackupsManifestCatchesUpInARestoredNetworkOnOneMachine(t *testing.T) {
	lost, saved := newAuthority(t, planned(t, t.TempDir(), 4, nil).Path), t.TempDir()
	lost.must(lost.now().SavePlan(saved))
	backup, err := Open(saved)
	lost.must(err)
	old := backup.manifest
	d, err := backup.Restore(t.Context(), t.TempDir(), Restoring{Field: ReadField, Fill: func(int, string) error { return nil }})
	lost.must(err)
	a := newAuthority(t, d.Path)
	a.sign(func(r *Root) error {
		return r.Revise(nil, revision.Change{Amend: &roster.Amendment{Edition: 1, Growth: &roster.Growth{Subregions: 1, Sensors: 2, From: 9}}})
	})
	want := a.now()
	a.must(files.RewriteChecked(d.File(ManifestFile), old))
	d, err = Open(d.Path)
	a.must(err)
	_, err = d.CatchUp()
	a.must(err)
	if d, err = Open(d.Path); err != nil || d.Plan.Subregions() != 5 || d.Era() != want.Era() {
		t.Errorf("it has %d subregions, and the era %d (%v)", d.Plan.Subregions(), d.Era(), err)
	}
}

func TestTheAuthorityAndAShareGoBackFromGrowthWhoseClaimHasLapsed(t *testing.T) {
	a := newAuthority(t, planned(t, t.TempDir(), 8, machines(4)).Path)
	growth := roster.Amendment{Edition: 1, Growth: &roster.Growth{Subregions: 2, Sensors: 2, From: 9}}
	var claim revision.ID
	a.sign(func(r *Root) error {
		a.must(r.Revise(nil, revision.NewClaim(r.Plan.Under([]roster.Amendment{growth}))))
		claim, _ = r.State().OpenClaim()
		return r.Revise(nil, revision.Change{Amend: &growth, Turn: &revision.Turn{Claim: claim}})
	})
	share := a.share("m3")
	w := a.sign(func(r *Root) error {
		lapse, err := r.State().Sign(r.issuer.authority.Signer(), nil, revision.Change{Lapse: &claim})
		a.must(err)
		return r.Learn([]revision.Signed{lapse})
	})
	if d, err := Open(w.Path); err != nil || w.Plan.Edition() != 0 || d.Plan.Edition() != 0 {
		t.Errorf("the authority stays on edition %d (%v)", w.Plan.Edition(), err)
	}
	a.must(files.WriteJSON(share.FileOf(storage(3), revisionsFile), w.issuer.book.State().Signed()))
	_, err := share.CatchUp()
	a.must(err)
	if d, err := Open(share.Path); err != nil || share.Plan.Edition() != 1 || d.Plan.Edition() != 0 {
		t.Errorf("the share stays on the void growth (%v)", err)
	}
	if next := a.amend(roster.Amendment{Replicas: 3}).Plan; next.Edition() != 1 || next.Subregions() != 8 || next.Replicas != 3 {
		t.Errorf("the next change makes edition %d, with %d subregions", next.Edition(), next.Subregions())
	}
}
