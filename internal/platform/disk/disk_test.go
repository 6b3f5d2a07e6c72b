package disk

import (
	"strings"
	"testing"
)

func TestPowerCutKeepsAPrefixWithAllThatWasSynced(t *testing.T) {
	m := NewMemory()
	set := func(key, value string) Change { return Change{Key: []byte(key), Value: []byte(value)} }
	m.Write(set("a", "1"), set("b", "1"))
	m.Sync(1)
	m.Write(set("a", "2"), set("c", "2"))
	m.Write(Change{Key: []byte("a"), End: []byte("c")})
	m.Flush(1)
	for lost, want := range []string{"c2", "a2b1c2", "a1b1"} {
		got := ""
		m.Copy(lost).Scan(nil, []byte("z"), func(key, value []byte) bool { got += string(key) + string(value); return true })
		if got != want || m.Unflushed() != 2 {
			t.Errorf("after losing %d of %d writes: %s, want %s", lost, m.Unflushed(), got, want)
		}
	}
}

func TestClaimRefusesAnotherOwnerOrFormat(t *testing.T) {
	m := NewMemory()
	for range 2 {
		if err := Claim(m, "storage 1"); err != nil {
			t.Fatal(err)
		}
	}
	if err := Claim(m, "storage 2"); err == nil || !strings.Contains(err.Error(), "storage 1") {
		t.Fatalf("another node's disk: %v", err)
	}
	m.Write(Change{Key: OwnerKey, Value: []byte("levee-format-9 storage 1")})
	if err := Claim(m, "storage 1"); err == nil || !strings.Contains(err.Error(), "levee-format-9") {
		t.Fatalf("a newer format: %v", err)
	}
}

func TestMigrationSurvivesAPowerCutAtEveryWrite(t *testing.T) {
	move := Migration{From: Format1, Run: func(d Disk) error {
		for _, key := range []string{"a", "b"} {
			if value := d.Get([]byte(key)); value != nil {
				d.Write(Change{Key: []byte("new " + key), Value: value}, Change{Key: []byte(key), End: End([]byte(key))})
			}
		}
		return nil
	}}
	old := NewMemory()
	old.Write(Change{Key: OwnerKey, Value: []byte(Format1 + " storage 1")},
		Change{Key: []byte("a"), Value: []byte("1")}, Change{Key: []byte("b"), Value: []byte("2")})
	migrated := old.Copy(0)
	if err := Claim(migrated, "storage 1", move); err != nil {
		t.Fatal(err)
	}
	for lost := range migrated.Unflushed() + 1 {
		m, got := migrated.Copy(lost), ""
		if err := Claim(m, "storage 1", move); err != nil {
			t.Fatal(err)
		}
		m.Scan(nil, []byte("z"), func(key, value []byte) bool { got += string(key) + "=" + string(value) + ";"; return true })
		if want := "!owner=" + Format + " storage 1;new a=1;new b=2;"; got != want {
			t.Errorf("after losing %d writes: %s, want %s", lost, got, want)
		}
	}
}
