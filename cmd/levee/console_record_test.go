package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"example.com/levee/api"
)

// These steps leave a record: proofs, notes and the operator log.

func savedProofVerifies(p page, r running) {
	p.visit("?kind=pressure&subregions=8&last=6s")
	p.see("#verdict", "pressure readings in subregion 8.")
	file := filepath.Join(p.TempDir(), "proof.json")
	if err := os.WriteFile(file, []byte(p.download("#proof", "levee-proof-*.json")), 0o600); err != nil {
		p.Fatal(err)
	}
	levee(p.T, 0, "verify", file, "--dir", r.dir)
}

func noteKeepsAnAnswer(p page, r running) {
	p.click("#handover [aria-label^=Note]")
	p.enter("#act-comment", "Evacuation ordered")
	p.click("#act-keep")
	p.click("#act-confirm")
	p.see("#notes", "Evacuation ordered", "About pressure in subregions 8, from ", "As served at ")
	file := filepath.Join(p.TempDir(), "kept.json")
	if err := os.WriteFile(file, []byte(p.download("#notes .kept button", "*Z-*.json")), 0o600); err != nil {
		p.Fatal(err)
	}
	if said := levee(p.T, 0, "verify", file, "--dir", r.dir); !strings.Contains(said, "Evacuation ordered") {
		p.Error(said)
	}
}

// logged returns the operator log's entries with a comment.
func (r running) logged(comment string) (found []api.Action) {
	r.Helper()
	log, err := r.client.Actions(r.Context())
	if err != nil {
		r.Fatal(err)
	}
	for _, a := range log.Actions {
		if a.Comment == comment {
			found = append(found, a)
		}
	}
	return found
}

func noteOutlastsEscapeALostReplyAndRoutine(p page, r running) {
	const note = "Sandbags at the weir.\nMore at dawn."
	p.click("#handover [aria-label^=Note]")
	p.enter("#act-comment", strings.ReplaceAll(note, "\n", "\r")+kb.Escape)
	p.require("!document.querySelector('#act').open")
	p.click("#handover [aria-label^=Note]")
	undo := p.alter("v1/notes", "() => { throw new TypeError('lost') }")
	p.click("#act-confirm")
	p.see("#act-progress", "Saving")
	p.see("#act-error", "Not confirmed", "Press Note again")
	undo()
	p.click("#act-confirm")
	p.require("!document.querySelector('#act').open")
	if found := r.logged(note); len(found) != 1 {
		p.Errorf("the note is logged as %+v", found)
	}

	defer p.alter("v1/actions?only=actions", `log => ({actions: [...log.actions,
		...Array.from({length: 9}, (_, i) => ({at: new Date().toISOString(), by: 'ana', what: 'ack', subject: 'routine-' + i, comment: ''}))]})`)()
	p.eval("void import('./api.js').then(api => api.refresh())")
	p.see("#log", "routine-8", note)
}

func namedTokenIsNotAskedForAName(p page, r running) {
	var made struct{ Token string }
	if err := json.Unmarshal([]byte(levee(p.T, 0, "tokens", "add", "dana", "--role", "operator", "--json", "--dir", r.dir)), &made); err != nil {
		p.Fatal(err)
	}
	p.do(chromedp.Navigate(fmt.Sprintf("%s/?kind=pressure&subregions=8&last=1m#token=%s", r.info().Control[0], made.Token)))
	p.see("#role", "dana")
	p.click("#handover [aria-label^=Note]")
	if text := p.text("#act"); strings.Contains(text, "Your name") {
		p.Errorf("the dialog says %q", text)
	}
	p.enter("#act-comment", "by token")
	p.click("#act-confirm")
	p.see("#notes", "dana noted on the levee by token")
}

func TestConsoleTakesANewRequestIDOnlyAfterAConflict(t *testing.T) {
	path := findBrowser(t)
	t.Parallel()
	_, r := up(t, t.TempDir(), "testdata/stale.yaml")
	p := signedIn(openPage(t, path), r, 0)
	p.click("#handover [aria-label^=Note]")
	p.enter("#act-by", "Anna")
	p.enter("#act-comment", "Patrol sent.")
	p.await(`
		const real = fetch, statuses = [400, 409];
		window.ids = [];
		window.fetch = async (url, init) => {
			if (!url.includes('v1/notes')) return real(url, init);
			const status = statuses[window.ids.push(JSON.parse(init.body).request_id) - 1];
			return status ? Response.json({detail: 'refused with ' + status}, {status}) : real(url, init);
		};
		return '';`)
	for _, status := range []string{"400", "409"} {
		p.click("#act-confirm")
		p.see("#act-error", "refused with "+status)
	}
	p.click("#act-confirm")
	p.require("!document.querySelector('#act').open")
	if got := p.await("return [ids[0] === ids[1], ids[1] === ids[2]];"); got != "true,false" {
		t.Errorf("the id is kept after a 400, and after a 409: %s", got)
	}
}

// The page shows an answer whose label has changed since.
func TestConsoleSaysWhenASavedFileDiffersFromThePage(t *testing.T) {
	path := findBrowser(t)
	t.Parallel()
	_, r := up(t, t.TempDir(), "testdata/stale.yaml")
	p := signedIn(openPage(t, path), r, 0)
	undo := p.alter("v1/readings", "a => ({...a, label: 'suspect', readings: [], gaps: [], pending: []})")
	p.visit("?kind=pressure&above=10&subregions=1&last=1m")
	p.see("#verdict", "suspect", "in subregion 1.")
	undo()
	p.download("#export", "levee-pressure-*.csv")
	p.see("#export-progress", "Saved levee-pressure-", "DIFFERS", "the page showed suspect")
	p.download("#proof", "levee-proof-*.json")
	p.see("#export-progress", "Saved levee-proof-", "DIFFERS", "the page showed suspect")
	p.lacks("#export-progress", "null")
}

func TestConsoleKeepsTheVeryAnswerOnThePage(t *testing.T) {
	path := findBrowser(t)
	t.Parallel()
	_, r := up(t, t.TempDir(), "testdata/small.yaml")
	p := signedIn(openPage(t, path), r, 0)
	openNote := func(comment string) {
		p.click("#handover [aria-label^=Note]")
		p.enter("#act-by", "Anna")
		p.enter("#act-comment", comment)
		p.click("#act-keep")
	}
	keptWith := func(comment string) (file api.Answer) {
		p.see("#notes", comment, "As served at")
		text, err := r.client.KeptAnswer(t.Context(), r.logged(comment)[0].Kept)
		if err := cmp.Or(err, json.Unmarshal(text, &file)); err != nil {
			t.Fatal(err)
		}
		return file
	}
	r.awaitComplete(1)
	r.fault("kill storage 1")
	r.requireUnavailable(1)
	undo := p.alter("keepable=true", "a => (window.shown = a)")
	p.visit("?kind=pressure&above=10&subregions=1&last=1m")
	p.see("#verdict", "unavailable", "in subregion 1.")
	undo()
	openNote("Evacuate")
	p.see("#act-shown", "pressure above 10 kPa in subregions 1", "unavailable, ")
	r.fault("restart storage 1")
	r.awaitComplete(1)
	p.click("#act-confirm")
	var shown api.Answer
	if err := json.Unmarshal([]byte(p.eval("JSON.stringify(shown)")), &shown); err != nil {
		t.Fatal(err)
	}
	if kept := keptWith("Evacuate"); kept.Label != api.Unavailable || !reflect.DeepEqual(kept, shown) {
		t.Errorf("the page showed %+v, and this is kept: %+v", shown, kept)
	}
	if said := listed(t, 0, "actions", "--dir", r.dir); !strings.Contains(said, "unavailable, ") || !strings.Contains(said, "as served at") {
		t.Error(said)
	}

	// A live page has no ticket. If none can be had, the note is not saved as though it kept an answer.
	p.visit("?kind=pressure&above=10&subregions=1&last=1m&live=on")
	p.require("!document.querySelector('#answer').matches('.stale')")
	undo = p.alter("keepable=true", `() => Response.json({detail: 'too much'}, {status: 400})`)
	openNote("Return")
	p.see("#act-shown", "nothing can be kept")
	p.require("!document.querySelector('#act-form').checkValidity()")
	p.click("#act-cancel")
	undo()
	p.alter("keepable=true", "a => ({...a, subregions: a.subregions.map(p => ({...p, label: 'suspect'}))})")
	p.click("#handover [aria-label^=Note]")
	p.see("#act-shown", "A live answer cannot be signed", "DIFFERS from the page's in subregion 1", "kept in its place")
	p.click("#act-confirm")
	p.require("document.querySelectorAll('#notes .kept button').length === 2")
	if kept := keptWith("Return"); len(kept.Readings) == 0 || kept.To <= shown.To {
		t.Errorf("%+v is kept", kept)
	}
}
