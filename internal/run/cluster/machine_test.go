package cluster

import (
	"os"
	"testing"

	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/world/scenario"
)

func TestALostOrOldDiskTakesItsRevisionsAlong(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	sc := scenario.Default()
	must(sc.Resize(2))
	d, err := Create(t.TempDir(), sc, deploy.Options{})
	must(err)
	c, who := new(Cluster), message.ControlAddr(0)
	c.dir.Store(d)
	m, path := machine{c, c.newMember(who)}, d.RevisionsOf(who)
	learn := func(text string) { must(os.WriteFile(path, []byte(text), 0o600)) }
	expect := func(after, want string) {
		t.Helper()
		if got, _ := os.ReadFile(path); string(got) != want {
			t.Errorf("after %s it has %q, want %q", after, got, want)
		}
	}

	learn("old")
	must(m.Snapshot(t.Context()))
	learn("new")
	must(m.Rollback())
	expect("a rollback", "old")
	must(m.Wipe())
	expect("a wipe", "")
	must(m.Snapshot(t.Context()))
	learn("new")
	must(m.Rollback())
	expect("a rollback to a disk that had none", "")
	_, err = d.ReadKeys(who)
	must(err)
}
