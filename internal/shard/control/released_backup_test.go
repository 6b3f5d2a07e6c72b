package control_test

import (
	"crypto/ed25519"
	"errors"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/ops/backup"
	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/run/cluster"
)

func TestBackupsAndRestoresOfEarlierReleasesOpenWhole(t *testing.T) {
	ways := map[string]func(t *testing.T, path string) (*deploy.Directory, error){
		"its backup": func(t *testing.T, path string) (*deploy.Directory, error) {
			saved, err := backup.Open(filepath.Join(path, "backup"), nil)
			if err != nil {
				return nil, err
			}
			return saved.Restore(t.Context(), filepath.Join(path, "again"), cluster.ReadField, false)
		},
		"its restore": func(_ *testing.T, path string) (*deploy.Directory, error) {
			return deploy.Open(filepath.Join(path, "restored"))
		},
	}
	for _, commit := range []string{"99ce283", "2a44dd6", "ae4e430", "49f4b48"} {
		for name, open := range ways {
			t.Run(commit+"/"+name, func(t *testing.T) {
				t.Parallel()
				path := unpackRelease(t, commit)
				dir, err := open(t, path)
				if err != nil {
					t.Fatal(err)
				}
				was := readStored[api.Answer](t, released(path), "pressure.json")
				b := resumeRestored(t, dir, roster.TimeOf(was.To.UTC().Add(5*time.Minute)))
				if beforeEras := commit == "99ce283" && name == "its restore"; (b.era.State().Era == 0) != beforeEras {
					t.Errorf("it is in era %d", b.era.State().Era)
				}
				q := query.Query{Kind: roster.Pressure, Values: roster.AllValues, Subregions: api.Span(0, dir.Plan.Subregions()-1),
					From: roster.TimeOf(was.From.UTC()), To: roster.TimeOf(was.To.UTC())}
				for _, ask := range []func(query.Query) *api.Answer{func(q query.Query) *api.Answer { return b.askAt(1, q) }, b.fromStorageAlone} {
					if got := ask(q); got.Label != was.Label || len(got.Readings) == 0 || !slices.Equal(got.Readings, was.Readings) {
						t.Errorf("it was %s with %d rows, and has %d in the parts %+v", was.Label, len(was.Readings), len(got.Readings), got.Subregions)
					}
					retired := slices.ContainsFunc(b.control(0).Actions(), func(a api.Action) bool { return a.What == api.VerbRetire })
					if tokens := b.era.State().Tokens; !retired || b.withdrawals(0) > 0 || len(tokens) != 1 {
						t.Errorf("it has the actions %+v and the tokens %v", b.control(0).Actions(), tokens)
					}
				}
			})
		}
	}
}

func unpackRelease(t *testing.T, commit string) string {
	path := t.TempDir()
	if out, err := exec.Command("tar", "-xjf", "../../../testdata/backups/"+commit+".tar.bz2", "-C", path).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return path
}

// resumeRestored starts every process of a restored directory on a copy of its store.
func resumeRestored(t *testing.T, dir *deploy.Directory, now roster.Time) restoredBench {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	authority, err := dir.Authority()
	check(err)
	own, public, err := dir.FirstKeys()
	check(err)
	b := restoredBench{bench: &bench{t: t, plan: dir.Plan, authority: authority, ring: authority.Ring(), firstKeys: public, now: now,
		signers: map[message.Addr]ed25519.PrivateKey{}, nodes: map[message.Addr]message.Node{}, disks: map[message.Addr]*disk.Memory{},
		mute: map[roster.SensorID]bool{}, receipts: map[report.ID]report.Receipt{}}}
	k, err := dir.ReadKeys(center(0))
	check(err)
	check(dir.CheckStore(center(0)))
	b.era, err = dir.OpenBook(center(0), k, check)
	check(err)
	if state := b.era.State(); state.Era != state.MarkedEra {
		root, err := dir.OpenRoot()
		check(err)
		check(errors.Join(root.Revise(nil, revision.Change{BackupDate: &revision.BackupDate{Era: state.Era, At: now}}), root.Close()))
		check(b.era.Add(root.State().Signed()...))
	}
	for i, k := range own {
		b.order, b.signers[store(i)] = append(b.order, store(i)), k.Signer
	}
	b.order = append(b.order, center(0), center(1))
	for _, who := range b.order {
		b.startInEra(who, inMemory(t, dir.DataDir(who)).Copy(0))
	}
	b.run(30 * time.Second)
	return b
}
