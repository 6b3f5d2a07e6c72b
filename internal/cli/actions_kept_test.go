package cli

import (
	"crypto/ed25519"
	"errors"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"strings"
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/kept"
	"example.com/levee/internal/platform/files"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/serve/proof"
)

func TestSavedAnswersVerifyAndWhatIsLackingIsSaid(t *testing.T) {
	signer := kept.Signer{Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
	public, dir, key := signer.Key.Public().(ed25519.PublicKey), filepath.Join(t.TempDir(), "inquiry"), filepath.Join(t.TempDir(), "public.json")
	if err := files.WriteJSON(key, keys.Public{Authority: public}); err != nil {
		t.Fatal(err)
	}
	var log api.Actions
	records := map[string]kept.Record{}
	for tallied, subject := range []string{"../whole", "cut", "failed"} {
		a := api.Action{What: api.VerbAck, Subject: subject}
		a.Kept = kept.IDOf(a)
		log.Actions = append(log.Actions, a)
		records[a.Kept] = signer.Answer(kept.Order{Action: a}, 1, &api.Answer{Label: api.Complete, Readings: []api.Reading{{}}, Tallies: []api.Tally{{Readings: tallied}}})
		if subject == "failed" {
			records[a.Kept] = signer.Failure(kept.Order{Action: a}, 1, errors.New("no time"))
		}
	}
	save := func(phrases ...string) {
		t.Helper()
		status, stdout, stderr := runAgainst(t, func(w http.ResponseWriter, r *http.Request) {
			switch name := path.Base(r.URL.Path); name {
			case "actions":
				replying(http.StatusOK, log)(w, r)
			case "kept":
				var list api.KeptList
				for _, record := range records {
					list.Kept = append(list.Kept, record.Open().Kept)
				}
				replying(http.StatusOK, list)(w, r)
			default:
				text, _ := proof.KeptText(records[name], public)
				_, _ = w.Write(text)
			}
		}, "actions", "--save", dir)
		var out strings.Builder
		verified := Main([]string{"verify", dir, "--key", key}, &out, &out)
		for _, phrase := range phrases {
			if status != 3 || verified != 0 || !strings.Contains(stdout+out.String(), phrase) {
				t.Fatalf("want %q; statuses %d and %d: %s%s%s", phrase, status, verified, stdout, stderr, &out)
			}
		}
	}
	save("complete, 1 reading, 0 gaps", "CUT to fit: was complete, 2 readings", "NOT KEPT: no time", "Saved 2 answers", "2 of 2 files verified", "1 of them NOT WHOLE")

	whole, cut := log.Actions[0], log.Actions[1]
	text, _ := proof.KeptText(records[whole.Kept], public)
	if err := files.Write(filepath.Join(dir, keptFileName(whole)), append([]byte("\ufeff"), text...)); err != nil { // an editor has saved it
		t.Fatal(err)
	}
	records[whole.Kept] = kept.Record{Head: records[whole.Kept].Head}
	save("SUMMARY ONLY", "1 of them NOT WHOLE") // the summary has not replaced the last copy

	stripped := filepath.Join(t.TempDir(), "stripped.json")
	if text, _ = proof.KeptText(records[whole.Kept], public); files.Write(stripped, text) != nil {
		t.Fatal("cannot save ", stripped)
	}
	if said := new(strings.Builder); Main([]string{"verify", stripped, "--key", key}, said, said) != 3 {
		t.Errorf("an answer without its entries does not give status 3: %s", said)
	}

	if err := os.Rename(filepath.Join(dir, keptFileName(whole)), filepath.Join(dir, keptFileName(cut))); err != nil {
		t.Fatal(err)
	}
	var out strings.Builder
	if status := Main([]string{"verify", dir, "--key", key}, &out, &out); status != 1 || !strings.Contains(out.String(), "its name is another action's") {
		t.Errorf("status %d: %s", status, &out)
	}
}
