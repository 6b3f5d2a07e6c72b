package main

import (
	"context"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/browser"
	"github.com/chromedp/chromedp"
)

// page is a tab in a real browser. An uncaught exception or a breach of the
// content security policy fails its test.
type page struct {
	*testing.T
	ctx context.Context
}

func findBrowser(t *testing.T) string {
	t.Helper()
	for _, name := range []string{"chromium", "chromium-browser", "google-chrome"} {
		if path, err := exec.LookPath(name); err == nil {
			return path
		}
	}
	t.Skip("the console is untested: put chromium, chromium-browser or google-chrome on PATH")
	return ""
}

// trusting has the browser trust these certificates, and no other that it would not.
func trusting(certificates ...*x509.Certificate) chromedp.ExecAllocatorOption {
	var keys []string
	for _, c := range certificates {
		key := sha256.Sum256(c.RawSubjectPublicKeyInfo)
		keys = append(keys, base64.StdEncoding.EncodeToString(key[:]))
	}
	return chromedp.Flag("ignore-certificate-errors-spki-list", strings.Join(keys, ","))
}

func openPage(t *testing.T, browser string, more ...chromedp.ExecAllocatorOption) page {
	t.Helper()
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(browser), chromedp.WindowSize(1600, 1200),
		chromedp.DisableGPU, chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true))
	options = append(options, more...)
	if os.Geteuid() == 0 {
		options = append(options, chromedp.NoSandbox) // it will not start as root otherwise
	}
	t.TempDir() // so that the folders of downloads are removed only once the browser has stopped writing there
	// The limit only keeps a broken test from hanging.
	ctx, expire := context.WithTimeout(context.Background(), 6*time.Minute)
	ctx, closeBrowser := chromedp.NewExecAllocator(ctx, options...)
	ctx, closeTab := chromedp.NewContext(ctx)
	p := page{t, ctx}
	messages, drained := chromedp.Console(ctx), make(chan struct{})
	go func() {
		defer close(drained)
		for m, err := range messages {
			if err != nil {
				return
			}
			if m.Source != "network" && m.Type != "debug" { // the test causes failed requests
				t.Errorf("the browser says: %s (%s:%d)", m.Text, m.URL, m.Line+1)
			}
		}
	}()
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("the page read:\n%s", p.text("body"))
		}
		closeTab()
		closeBrowser()
		expire()
		<-drained
	})
	return p
}

func (p page) do(steps ...chromedp.Action[chromedp.Void]) {
	p.Helper()
	if err := chromedp.Do(p.ctx, steps...); err != nil {
		p.Fatal(err)
	}
}

// eval returns an expression's value as text, or nothing while a page is loading.
func (p page) eval(expression string) string {
	value, _ := chromedp.Run(p.ctx, chromedp.Evaluate[string]("String("+expression+")"))
	return value
}

// text returns what a user can read in the elements that match.
func (p page) text(selector string) string {
	return p.eval(fmt.Sprintf(`[...document.querySelectorAll(%q)].filter(e => e.checkVisibility()).map(e => e.innerText ?? 'drawn').join('\n')`, selector))
}

// see waits until the elements show all of the phrases.
func (p page) see(selector string, phrases ...string) {
	p.Helper()
	for _, phrase := range phrases {
		eventually(p.T, fmt.Sprintf("%q in %s", phrase, selector), func() bool { return strings.Contains(p.text(selector), phrase) })
	}
}

// click finds and clicks in one step, since live lists are redrawn at any time.
func (p page) click(selector string) {
	p.Helper()
	eventually(p.T, "a visible "+selector, func() bool {
		return p.eval(fmt.Sprintf(`(e => !!e?.checkVisibility() && !e.focus() && !e.click())(document.querySelector(%q))`, selector)) == "true"
	})
}

// unfold shows the rest of an alarm's card in the list.
func (p page) unfold(card string) {
	p.Helper()
	p.click("#alarms " + card + " [data-key=unfold][aria-expanded=false]")
}

// require fails the test unless an expression comes to be true.
func (p page) require(expression string) {
	p.Helper()
	eventually(p.T, expression, func() bool { return p.eval(expression) == "true" })
}

// download clicks, and returns the file that the browser then saves.
func (p page) download(selector, pattern string) string {
	p.Helper()
	dir := p.TempDir()
	if _, err := chromedp.CallBrowser(p.ctx, browser.SetDownloadBehavior, browser.SetDownloadBehaviorParams{Behavior: "allow", DownloadPath: dir}); err != nil {
		p.Fatal(err)
	}
	p.click(selector)
	var saved []byte
	eventually(p.T, "the download", func() bool {
		if files, _ := filepath.Glob(filepath.Join(dir, pattern)); len(files) == 1 {
			saved, _ = os.ReadFile(files[0])
		}
		return len(saved) > 0
	})
	return string(saved)
}

// enter replaces a field's text by typing.
func (p page) enter(selector, text string) {
	p.Helper()
	p.eval(fmt.Sprintf(`document.querySelector(%q).value = ''`, selector))
	p.do(chromedp.SendKeys(chromedp.CSS(selector), text))
}

// visit changes the address as a link within the page does.
func (p page) visit(search string) {
	p.eval(fmt.Sprintf(`history.pushState(null, '', %q), dispatchEvent(new Event('popstate'))`, search))
}

// returnToOwnProcess undoes a move. A page rightly leaves a process that is still starting, or slow for a moment, and never comes back unasked.
func (p page) returnToOwnProcess() {
	p.await("const api = await import('./api.js'); if (api.server) api.useServer('')")
}

// alter passes the server's replies for a path through a JavaScript function, which may return
// a Response. It stands in for states that would take a cluster minutes to reach.
func (p page) alter(path, function string) (undo func()) {
	p.eval(fmt.Sprintf(`(real => { window.unaltered = real; fetch = async (url, init) => {
		const reply = await real(url, init);
		if (!url.includes(%q) || !reply.ok) return reply;
		const altered = (%s)(await reply.json());
		return altered instanceof Response ? altered : Response.json(altered);
	} })(fetch)`, path, function))
	return func() { p.eval("void (fetch = unaltered)") }
}
