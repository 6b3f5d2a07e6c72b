package deploy

import (
	"testing"

	"example.com/levee/internal/platform/files"
	"example.com/levee/internal/world/scenario"
)

func TestAManifestFromBeforeTheRaiseDoesNotLowerTheFormat(t *testing.T) {
	made, err := CreateFrom(t.TempDir(), scenario.Default(), Options{})
	if err != nil {
		t.Fatal(err)
	}
	made.manifest.Format = amendedFormat
	if err := files.RewriteChecked(made.File(ManifestFile), made.manifest); err != nil {
		t.Fatal(err)
	}
	if err := made.RaiseFormat(); err != nil {
		t.Fatal(err)
	}
	if err := made.WithRoot(func(r *Root) error { return r.release(0) }); err != nil {
		t.Fatal(err)
	}
	if found, err := Open(made.Path); err != nil || found.manifest.Format != format {
		t.Fatalf("it opens as %+v, with the error %v", found, err)
	}
}
