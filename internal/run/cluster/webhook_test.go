package cluster

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/platform/files"
	"example.com/levee/internal/platform/known"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/world/scenario"
)

func TestAWebhookStaysWithTheNetworkAndItsBackups(t *testing.T) {
	start := func(d *deploy.Directory, given string) (string, error) {
		c := &Cluster{options: Options{Webhook: given}}
		c.dir.Store(d)
		err := c.keepWebhook()
		return c.options.Webhook, err
	}
	sc := scenario.Default()
	if err := sc.Resize(2); err != nil {
		t.Fatal(err)
	}
	d, err := Create(t.TempDir(), sc, deploy.Options{})
	if err != nil {
		t.Fatal(err)
	}
	for _, given := range []string{"https://alarms.invalid/first", "none", "https://alarms.invalid/second"} {
		if _, err := start(d, given); err != nil {
			t.Fatal(err)
		}
		if _, err := start(d, "alarms.invalid"); err == nil {
			t.Error("an address that is no URL was taken")
		}
		saved := filepath.Join(t.TempDir(), "plan")
		if err := d.SavePlan(saved); err != nil {
			t.Fatal(err)
		}
		backup, err := deploy.Open(saved)
		if err != nil {
			t.Fatal(err)
		}
		for _, later := range []*deploy.Directory{d, backup} {
			if got, err := start(later, ""); got != given {
				t.Errorf("%s starts with %q, %v; want %q", later.Path, got, err, given)
			}
		}
	}
}

func TestOnlyNoneOverridesAWebhookThatIsASetting(t *testing.T) {
	sc := scenario.Default()
	if err := sc.Resize(2); err != nil {
		t.Fatal(err)
	}
	d, err := Create(t.TempDir(), sc, deploy.Options{})
	if err == nil {
		d.Plan, err = d.Plan.Amended(roster.Amendment{Edition: 1, Webhook: []byte("sealed")})
	}
	if err != nil {
		t.Fatal(err)
	}
	const standing = 2 // a new disk's first starts have its service's old setting
	for i, given := range []string{"none", "none", "", "none", "", "https://alarms.invalid/other", "none"} {
		c := &Cluster{options: Options{Webhook: given}}
		c.dir.Store(d)
		if err := c.keepWebhook(); err != nil || c.muted != (given == "none" && i >= standing) {
			t.Errorf("given %q, muted is %t: %v", given, c.muted, err)
		}
	}
}

// mutedAfter reports whether any of some starts is muted, on a machine that has run beside a setting and has no record of a flag.
func mutedAfter(t *testing.T, starts ...Options) (muted bool) {
	t.Helper()
	sc := scenario.Default()
	if err := sc.Resize(2); err != nil {
		t.Fatal(err)
	}
	d, err := Create(t.TempDir(), sc, deploy.Options{})
	if err == nil {
		d.Plan, err = d.Plan.Amended(roster.Amendment{Edition: 1, Webhook: []byte("sealed")})
	}
	if err != nil {
		t.Fatal(err)
	}
	store := d.DataDir(message.ControlAddr(0))
	if err := errors.Join(os.MkdirAll(store, 0o700), os.WriteFile(filepath.Join(store, "000001.log"), nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	for _, o := range starts {
		c := &Cluster{options: o}
		c.dir.Store(d)
		if err := c.keepWebhook(); err != nil {
			t.Fatal(err)
		}
		muted = muted || c.muted
	}
	return muted
}

func TestKnownIssueAStandingNoneThat050DidNotRecordMutesAPlainStart(t *testing.T) {
	known.IssueIf(t, mutedAfter(t, Options{Webhook: "none"}), "no alarm is posted")
}

func TestTheSameWebhookAgainIsNoOrder(t *testing.T) {
	sc := scenario.Default()
	if err := sc.Resize(2); err != nil {
		t.Fatal(err)
	}
	d, err := Create(t.TempDir(), sc, deploy.Options{})
	if err != nil {
		t.Fatal(err)
	}
	start := func(given string) *Cluster {
		c := &Cluster{options: Options{Webhook: given}}
		c.dir.Store(d)
		if err := c.keepWebhook(); err != nil {
			t.Fatal(err)
		}
		return c
	}
	var last revision.WebhookOrder
	for i, given := range []string{"https://alarms.invalid/first", "none"} {
		order := start(given).webhookOrder
		if _, changed := order.Given(); order == last || changed != (i > 0) {
			t.Errorf("%s makes the order %q, after %q", given, order, last)
		}
		for _, again := range []string{given, "", given} {
			if last = start(again).webhookOrder; last != order {
				t.Errorf("a start with %q, after %s, is a new order", again, given)
			}
		}
	}
	if d.Plan, err = d.Plan.Amended(roster.Amendment{Edition: 1, Webhook: []byte("sealed")}); err != nil {
		t.Fatal(err)
	}
	if start("none").muted {
		t.Error("a service's old none mutes a webhook that was set later")
	}
	if start("").muted || !start("none").muted {
		t.Error("a none that is new does not mute its run alone")
	}
}

func TestARestoredShareTakesNoStandingWebhookForAnOrder(t *testing.T) {
	sc := scenario.Default()
	if err := sc.Resize(2); err != nil {
		t.Fatal(err)
	}
	for _, hasRun := range []bool{false, true} {
		d, err := Create(t.TempDir(), sc, deploy.Options{Hosts: []deploy.Host{{Name: "a", Address: "a", Port: 7400}, {Name: "b", Address: "b", Port: 7400}, {Name: "c", Address: "c", Port: 7400}}})
		if err != nil {
			t.Fatal(err)
		}
		control := message.ControlAddr(0)
		err = files.Write(filepath.Join(d.DataDir(control), "000002.log"), nil)
		if hasRun {
			err = errors.Join(err, files.Write(d.FileOf(control, deploy.LogFile), nil))
		}
		c := &Cluster{options: Options{Host: d.HostOf(control), Webhook: "none"}}
		c.dir.Store(d)
		if err := errors.Join(err, c.keepWebhook()); err != nil {
			t.Fatal(err)
		}
		if _, changed := c.webhookOrder.Given(); changed != hasRun {
			t.Errorf("in a share that has run (%t), none is an order: %t", hasRun, changed)
		}
	}
}
