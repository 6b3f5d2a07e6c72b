package manifest_test

import (
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/platform/files"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/serve/export/manifest"
)

// Release 0.5.0 wrote it. A new field of a piece that is not left out when empty would break its signatures.
func TestAnExportOfTheFirstFormatVerifies(t *testing.T) {
	const dir = "../../../../testdata/export"
	var public keys.Public
	if err := files.ReadJSON(dir+"/public.json", &public); err != nil {
		t.Fatal(err)
	}
	if m, err := manifest.Verify(dir, public.Authority); err != nil || m.Label != api.Complete || m.Rows["readings"] != 1123 {
		t.Errorf("%+v, %v", m, err)
	}
}
