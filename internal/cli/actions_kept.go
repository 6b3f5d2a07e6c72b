package cli

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/platform/files"
	"example.com/levee/internal/serve/proof"
)

// keptAnswers describes the answers of some actions, by id.
type keptAnswers map[string]api.Kept

func describeKept(ctx context.Context, c *client.Client, actions []api.Action) (keptAnswers, error) {
	list, err := c.Kept(ctx, api.KeptIDs(actions)...)
	if err != nil {
		return nil, fmt.Errorf("cannot say which answers were kept: %w", err)
	}
	all := keptAnswers{}
	for _, k := range list {
		all[k.ID] = k
	}
	return all, nil
}

var unfitForName = regexp.MustCompile(`[^\w.-]+`)

func keptFileName(a api.Action) string {
	name := a.Kept + "-" + a.What
	if a.What != api.VerbNote {
		name += "-" + a.Subject
	}
	return unfitForName.ReplaceAllString(name, "-") + ".json"
}

// save writes a file for each answer that has one, and brings the descriptions up to date.
func (all keptAnswers) save(ctx context.Context, c *client.Client, actions []api.Action, dir string) error {
	if err := files.MakeDir(dir); err != nil {
		return err
	}
	seen := map[string]bool{}
	actions = slices.DeleteFunc(slices.Clone(actions), func(a api.Action) bool {
		state, repeat := all[a.Kept].State, seen[a.Kept]
		seen[a.Kept] = true
		return repeat || !state.Signed() && state != api.KeptTaking
	})
	var mu sync.Mutex
	saving, ctx := errgroup.WithContext(ctx)
	saving.SetLimit(4)
	for _, a := range actions {
		saving.Go(func() error {
			k, err := saveKept(ctx, c, a, filepath.Join(dir, keptFileName(a)))
			if mu.Lock(); err == nil {
				all[a.Kept] = k
			}
			mu.Unlock()
			return err
		})
	}
	return cmp.Or(saving.Wait(), files.Sync(dir))
}

func saveKept(ctx context.Context, c *client.Client, a api.Action, path string) (api.Kept, error) {
	text, err := c.KeptAnswer(ctx, a.Kept)
	if p := refusal(err); p != nil && p.Status == http.StatusNotFound { // it was still being taken
		return api.Kept{ID: a.Kept, State: api.KeptFailed, Reason: p.Detail}, nil
	}
	var file proof.KeptVerdict
	if err := cmp.Or(err, client.Decode(text, &file)); err != nil {
		return api.Kept{}, fmt.Errorf("cannot fetch %s: %w", plain(a.Kept), err)
	}
	if _, err := os.Stat(path); err == nil && !file.Kept.State.HasEntries() {
		return file.Kept, nil // the file may be the last copy of the entries
	}
	return file.Kept, files.Write(path, text)
}

// outcome says what save has written, and fails if any answer's entries are not among that.
func (all keptAnswers) outcome(dir string) (string, error) {
	states := map[api.KeptState]int{}
	for _, k := range all {
		states[k.State]++
	}
	saved := states[api.KeptWhole] + states[api.KeptCut]
	text := fmt.Sprintf("Saved %s in %s", count(saved, "answer"), dir)
	if n := states[api.KeptCut]; n > 0 {
		text += fmt.Sprintf(", %d of them cut to fit", n)
	}
	if n := states[api.KeptSummary]; n > 0 {
		text += fmt.Sprintf(", and only the summary of %d more", n)
	}
	if saved < len(all) {
		return text + ".", exitError{3, fmt.Errorf("the log names %d more than could be saved: the list says why", len(all)-saved)}
	}
	return text + ".", nil
}
