package internal

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// A control process does not restart for a setting, so its plan's own fields go out of date.
func TestAControlProcessReadsTheSettingsInForce(t *testing.T) {
	stale := regexp.MustCompile(`\b[pP]lan\.(Retention|SealAfter|Remind|Stretches|Lines|Map|Webhook|WebhookOf|Names|Districts?|District(IDs|At|Of|OfSensor|Named|sIn)|SubregionsOf|Block(Of|At|sAt))\b`)
	for _, root := range []string{"ledger", "alarm/watch", "alarm/webhook", "shard", "gateway", "serve"} {
		err := filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
				return err
			}
			text, err := os.ReadFile(path)
			if found := stale.Find(text); found != nil {
				t.Errorf("%s reads %s: read it through InForce()", path, found)
			}
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
}
