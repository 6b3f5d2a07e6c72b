package backup

import (
	"os"
	"path/filepath"
	"testing"

	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
)

// The directory that is saved has not seen the rekey, and no command has brought it the keys for the growth.
func TestARestoreOnOneMachineGivesEveryProcessItsPresentKeys(t *testing.T) {
	d, elsewhere, rekeyed := networkOf(t, 8), t.TempDir(), message.StorageAddr(1)
	must(t, os.CopyFS(elsewhere, os.DirFS(d.Path)))
	other, err := deploy.Open(elsewhere)
	must(t, err)
	root, err := other.OpenRoot()
	must(t, err)
	defer root.Close()
	_, err = root.Rekey(nil, rekeyed)
	must(t, err)
	must(t, root.Revise(nil, revision.Change{Amend: &roster.Amendment{Edition: 1, Growth: &roster.Growth{Subregions: 1, Sensors: 20, From: 10}}}))

	saved := filepath.Join(t.TempDir(), "backup")
	_, err = Make(t.Context(), d, sending(t, 2, root.State().Signed()), learnNothing, saved, Options{})
	must(t, err)
	_, restored, err := restore(t, saved, t.TempDir())
	must(t, err)
	keyed := map[roster.SensorID]bool{}
	for _, who := range restored.On("") {
		k, err := restored.ReadKeys(who)
		if err != nil || who == rekeyed && k.Generation != 1 {
			t.Errorf("%v has keys of generation %d: %v", who, k.Generation, err)
		}
		for id := range k.Sensors {
			keyed[id] = true
		}
	}
	if added := restored.Plan.Members(6)[0]; !keyed[added] {
		t.Errorf("the added sensor %d has no keys", added)
	}
}
