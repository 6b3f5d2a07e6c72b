package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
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
	p.see("#notes", "Evacuation ordered", "About pressure in subregions 8, from ", " then: ")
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
func TestConsoleKeepsTheAnswerOnThePageAndSaysWhenTheSignedOneDiffers(t *testing.T) {
	path := findBrowser(t)
	t.Parallel()
	_, r := up(t, t.TempDir(), "testdata/stale.yaml")
	p := signedIn(openPage(t, path), r, 0)
	undo := p.alter("v1/readings", "a => (window.shown = {...a, label: 'suspect', readings: [], gaps: [], pending: []})")
	p.visit("?kind=pressure&above=10&subregions=1&last=1m")
	p.see("#verdict", "suspect", "in subregion 1.")
	undo()
	p.download("#export", "levee-pressure-*.csv")
	p.see("#export-progress", "Saved levee-pressure-", "DIFFERS", "the page showed suspect")
	p.download("#proof", "levee-proof-*.json")
	p.see("#export-progress", "Saved levee-proof-", "DIFFERS", "the page showed suspect")
	p.lacks("#export-progress", "null")

	p.click("#handover [aria-label^=Note]")
	p.enter("#act-by", "Anna")
	p.enter("#act-comment", "Evacuate")
	p.see("#act-shown", "pressure above 10 kPa in subregions 1", "suspect, 0 readings")
	p.click("#act-keep")
	p.click("#act-confirm")
	p.see("#notes", "About pressure above 10 kPa in subregions 1", "Shown then: suspect, 0 readings, 0 gaps.", "differs: ")
	kept, err := r.client.Kept(t.Context(), api.KeptIDs(r.logged("Evacuate"))...)
	if want := p.eval("`above=10&from=${shown.from}&kind=pressure&subregions=1&to=${shown.to}`"); err != nil || kept[0].Query != want {
		t.Errorf("the page showed %s, and this is kept: %#v, %v", want, kept, err)
	}
	if said := listed(t, 0, "actions", "--dir", r.dir); !strings.Contains(said, "DIFFERS from what was shown: suspect, 0 readings") {
		t.Error(said)
	}
}
