package release

import (
	"os"
	"strings"
	"testing"
)

func TestEveryBuildKnowsItsRelease(t *testing.T) {
	for module, want := range map[string]string{
		"(devel)":                            Name,
		"v" + Name:                           Name,
		"v0.0.0-20270105070000-0123456789ab": Name + "+0123456789ab",
		"v0.0.0-20270105070000-0123456789ab+dirty": Name + "+0123456789ab.dirty",
	} {
		if got := versionOf(module); got != want {
			t.Errorf("%s gives %s, not %s", module, got, want)
		}
	}
	changelog, err := os.ReadFile("../../../CHANGELOG.md")
	if err != nil || !strings.HasPrefix(string(changelog), "# Changelog\n\n## "+Name+"\n") {
		t.Errorf("the changelog does not begin with release %s: %v", Name, err)
	}
}
