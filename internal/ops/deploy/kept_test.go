package deploy

import (
	"errors"
	"testing"

	"example.com/levee/internal/platform/files"
	"example.com/levee/internal/proto/message"
)

func TestKeptAnswersCanBeCheckedWithTheKeysOfTheFirstRelease(t *testing.T) {
	d, who := planned(t, t.TempDir(), 3, nil), message.ControlAddr(0)
	k, err := d.ReadKeys(who)
	want := k.Public.Authority
	k.Public = nil
	if err := errors.Join(err, files.RewriteChecked(d.FileOf(who, keysFile), k)); err != nil {
		t.Fatal(err)
	}
	if got, err := AuthorityKeysIn(d.File(ProcessDir(who))); err != nil || !want.Equal(got.Authority) {
		t.Errorf("it finds another key: %v", err)
	}
}
