package daemon

import (
	"os"
	"strings"
	"testing"
)

func TestEveryBuildKnowsItsRelease(t *testing.T) {
	for module, want := range map[string]string{
		"(devel)":                            release,
		"v" + release:                        release,
		"v0.0.0-20270105070000-0123456789ab": release + "+0123456789ab",
		"v0.0.0-20270105070000-0123456789ab+dirty": release + "+0123456789ab.dirty",
	} {
		if got := versionOf(module); got != want {
			t.Errorf("%s gives %s, not %s", module, got, want)
		}
	}
	changelog, err := os.ReadFile("../../../CHANGELOG.md")
	if err != nil || !strings.HasPrefix(string(changelog), "# Changelog\n\n## "+release+"\n") {
		t.Errorf("the changelog does not begin with release %s: %v", release, err)
	}
}
