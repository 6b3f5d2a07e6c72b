//go:build planted

package campaign

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// A plant is a bug that is compiled in through an overlay, so the product has no switch for it.
type plant struct {
	name string
	// caughtBy is part of a rule that the campaign must report as broken.
	caughtBy string
	edits    []edit
}

// edit replaces the one occurrence of a text in a file under internal.
type edit struct{ file, right, wrong string }

var plants = []plant{
	{"label/silence-is-no-gap", "label, reason and counts", []edit{{"ledger/label.go", "t.gaps > 0 || t.part.Silent > 0", "t.gaps > 0"}}},
	{"label/straddling-band-is-out-of-range", "promise 3", []edit{{"ledger/accounted.go", "l.valuesOf(q.Kind, n).Overlaps(q.Values)", "q.Values.Contains(l.valuesOf(q.Kind, n).Min)"}}},
	{"label/silence-stays-where-last-heard", "every missing reading", []edit{
		{"ledger/silence.go", "for _, f := range append(l.beyond(", "if q.after == nil && q.before != nil && int(q.before.Subregion) != s {\nr.Last = -1\n}\nfor _, f := range append(l.beyond("},
	}},
	{"label/heartbeat-for-fresh-reply", "down or cut off", []edit{{"shard/control/query.go", "t.round = n.probes.nextRound()", "t.round = 0"}}},
	{"label/quiet-radio-seen-late", "down or cut off", []edit{{"proto/roster/quiet.go", "= 2500 * time.Millisecond", "= 6 * time.Second"}}},
	{"label/tags-unchecked", "promise 2", []edit{{"ledger/tags.go", " || !report.Authentic(entry, ring.For(r.Sensor))", ""}}},
	{"label/lost-shard-costs-nothing", "promise 1", []edit{{"ledger/query/shard.go", "whole.Label = api.Unavailable\n", ""}}},
	{"watermark/passes-silent-slots", "only over accounted slots", []edit{{"ledger/accounted.go", "l.mayYetReach, s, kind, from, to)", "l.mayYetReach, s, kind, from, from)"}}},
	{"label/before-the-start-is-complete", "could meet", []edit{
		{"ledger/availability/availability.go", "case w.To < plan.Start:", "case false:"},
	}},
	{"label/retiring-excuses-the-past", "gap", []edit{
		{"ledger/orders.go", "return Order{Sensor: id, Verb: verb,", "if last := sub.Tracks[member].last(); verb == Retire && last != nil {\ndue = last.Period\n}\nreturn Order{Sensor: id, Verb: verb,"},
	}},

	{"sites/a-poor-site-goes-unnoticed", "slow control site", poorSiteUnnoticed},
	// A leader whose own probes are late gives its nodes up, which hides that from the others' answers.
	{"sites/a-late-leader-is-followed", "the others answer", slices.Concat(poorSiteUnnoticed, []edit{
		{"shard/control/peers.go", "timely := node.leader == nil && node.answering && !node.down && !ps.probes.doubts(node, shared)", "timely, _ := node.leader == nil, shared"},
	})},

	{"sensor/a-reboot-empties-the-flash", "surviving sensor", []edit{{"sensor/sensor.go", "flash.Open(chip)", "flash.Open(flash.NewMemory(flash.Size))"}}},

	{"danger/silence-is-calm", "neither close nor lower", []edit{
		{"alarm/watch/danger.go", "!met && l.clear && j.ceased(l, r, last.KM, silent)", "!met && silent >= 0"},
	}},
	{"danger/share-is-ignored", "readings met a rule", []edit{{"alarm/danger/judge.go", ">= r.Share*float64(of)", ">= 0"}}},
	{"danger/only-the-last-period-counts", "raise a danger alarm", []edit{
		{"alarm/danger/series.go", "return between(s.readings, from, to)", "return between(s.readings, max(from, s.before(end-1)), to)"},
		{"alarm/danger/tallies.go", "from := end.Add(-r.Window())", "from := max(end.Add(-r.Window()), t.plan.PeriodStart(t.plan.PeriodAt(end))-1)"},
	}},
	{"danger/late-readings-go-unjudged", "however late", []edit{{"alarm/watch/danger_monitor.go", "o.lookBack(l)", "_ = o.lookBack"}}},
	{"danger/counts-follow-the-largest-subregion", "of any size", []edit{
		{"alarm/danger/defaults.go", "fit(plan, plan.SensorsOf(s, kind),", "fit(plan, plan.SensorsOf(slices.Index(plan.Sensors, slices.Max(plan.Sensors)), kind),"},
	}},
	{"silence/unheard-is-drowned", "without silent sensors", []edit{
		{"alarm/watch/silence.go", "return c >= missing ||", "return true ||"},
		{"alarm/watch/audible.go", "return r == availability.Available || r == availability.RadioCut", "return true"},
	}},
	{"silence/never-audible", "die together", []edit{{"alarm/watch/audible.go", "e.looked == 0,", "true,"}}},
	{"place/km-is-off", "where the sensor was", []edit{{"proto/roster/km.go", "float64(x)+0.5", "float64(x)+4.5"}}},
	{"place/filter-drops-silence", "gap", []edit{{"ledger/excerpt/cutter.go", "|| c.Sensors.Contains(int(r.Sensor))", "|| r.Carried && c.Sensors.Contains(int(r.Sensor))"}}},

	{"stream/pending-outlives-its-reading", "gaps and pending entries", []edit{{"ledger/query/feed.go", "change = f.standing.changeTo(&next)", "change = f.standing.changeTo(&next)\nchange.Gone.Pending = nil"}}},
	{"stream/only-news-brings-rows", "promise 1", []edit{{"ledger/query/feed.go", "change = f.standing.changeTo(&next)", "next.cursor.Sheets, next.cursor.To = f.standing.cursor.Sheets, f.standing.cursor.To\nnext.Readings = slices.DeleteFunc(slices.Clone(f.standing.Readings), func(r api.Reading) bool { return r.Time <= next.From })\nchange = f.standing.changeTo(&next)"}}},
	{"stream/sheet-outlives-its-page", "promise 1", []edit{{"ledger/page.go", "p.sheets.drop()", ""}}},
	{"stream/label-without-a-probe", "down or cut off", []edit{{"ledger/query/feed.go", "// News that has overtaken", "if r%2 == 0 && f.standing.Label == api.Complete && next.Label == api.Unavailable {\nnext.Label, next.Subregions, next.Gaps = api.Complete, f.standing.Subregions, nil\n}\n// News that has overtaken"}}},

	{"clock/own-clock-is-trusted", "window", []edit{{"shard/control/clock.go", "at != 0 && wall.Sub(at).Abs() <= clock.Tolerance", "at != 0 || n.Ready()"}}},
	{"clock/one-clock-deletes", "expires", []edit{
		{"shard/clock/keeper.go", "k.now++ //", "k.now = max(k.now+1, wall) //"},
		{"shard/history/expiry.go", "x.plan.PeriodAt(agreed.Add(", "x.plan.PeriodAt(x.clock.Now().Add("},
	}},
	{"clock/nothing-is-agreed", "old readings expire", []edit{{"shard/history/expiry.go", "x.plan.PeriodAt(agreed.Add(", "x.plan.PeriodAt(x.plan.Start.Add("}}},

	{"replication/receipt-before-own-sync", "follows syncs", []edit{{"storage/receipts.go", "case f.ticket <= n.synced && ", "case "}}},
	{"replication/backup-replies-before-sync", "follows syncs", []edit{
		{"storage/copies.go", "n.afterSync(c.ticket, func() { n.Out.Send(to, &message.Message{Stored: stored}) })", "n.Out.Send(to, &message.Message{Stored: stored})"},
	}},

	{"link/follower-gets-the-last-reply", "down or cut off", []edit{
		{"shard/control/links.go", "Urgent: !a.Lazy})", "Urgent: !a.Lazy})\nif node.answering && !node.down {\nl.answerAsk(node, fresh.Ask{Who: from.addr.Index, Token: uint64(a.Serial) << 32}, l.clock.Now())\n}"},
	}},
	{"link/leader-passes-on-no-claims", "promise", []edit{{"shard/control/links.go", "node.chain, node.holdings\n", "node.chain, nil\n"}}},
	{"link/leader-hides-trouble", "down or cut off", []edit{{"shard/control/links.go", "Trouble: node.trouble, ", ""}}},

	{"sealing/deleted-unchecked", "recovery", []edit{{"shard/history/sealing.go", "return need == ledger.Unsealed", "return need == ledger.Unsealed && len(b.Entries) > 1"}}},
	{"sealing/missing-readings-dropped", "promise", []edit{
		{"ledger/sealed.go", "err == nil && id.Names(signed) {", "err == nil && id.Names(signed) {\nseg.Notes = nil"},
		{"ledger/union.go", "return n.missing() && p.delivered(plan, n.Key, n.Band)\n", "return true\n"},
	}},
	{"sealing/unread-history-is-answered", "promise", []edit{{"ledger/availability/availability.go", "case f.UnreadIn(w.From, w.To):", "case false:"}}},
	// An honest holder looks at its own copy too, so both guards must go.
	{"sealing/any-fingerprint-will-do", "altered segment", []edit{
		{"shard/catalog/tasks.go", " && *reply.Fingerprint == question.Fingerprint(own)", ""},
		{"proto/segment/holder.go", "if q.Check.ID.Names(signed) {", "if signed != nil {"},
	}},
	{"sealing/nothing-is-deleted", "are sealed", []edit{{"shard/history/sealing.go", "if len(moved) == 0 {", "if true {"}}},

	{"recovery/incarnation-reused", "honest node", []edit{{"storage/node.go", "n := &Node{Options: o,", "o.Incarnation = 1\nn := &Node{Options: o,"}}},
	// Storage and control each guard against this one, so both guards must go.
	{"recovery/signs-before-catching-up", "honest node", []edit{
		{"storage/answer.go", "if !c.Agrees(q, n.chain) {", "if false {"},
		{"shard/control/holder.go", "return tip.Incarnation != h.node.chain &&", "return false &&"},
	}},
	{"recovery/backups-never-catch-up", "recovery", []edit{{"storage/copies.go", "if n.stalled(c) {", "if n.stalled(c) || c.Log.Subregion != n.Index {"}}},
	{"recovery/holes-go-unseen", "a whole store", []edit{
		{"platform/disk/pebbledisk/numbering.go", "case !began:", "case len(numbers) > 0:\nreturn numbers[len(numbers)-1], nil\ncase !began:"},
	}},
	{"recovery/ledger-not-replayed", "promise 4", []edit{{"shard/control/checkpoint.go", "for b := range sub.data.Since(cursors[i])", "_ = i\nfor b := range sub.data.Since(sub.data.Vector())"}}},
	{"recovery/records-not-replayed", "are kept", []edit{{"shard/control/checkpoint.go", "sub.office.Since(rd.posts.PassOver(sub.view, rd.history.PassOver(sub.view)))", "sub.office.Since(sub.office.Vector())"}}},
}

var poorSiteUnnoticed = []edit{
	{"shard/paths/way.go", "w.Late = w.owed >= lateFor ||", "w.Late ="},
	{"shard/paths/gauge.go", "g.worseAt, g.Poor = now, true", "g.worseAt = now"},
	{"shard/control/peers.go", "leader != nil && leader.wayBeyondOwn.Slow() &&", "false &&"},
}

// narrowPlants show only within one round trip, or once a second guard has gone too, so the
// campaign does not find them. Their caughtBy is the package and the name of a test that must fail.
var narrowPlants = []plant{
	{"posts/confirmed-on-one-disk", "lab/campaign TestNoConfirmedPostIsLostInAShortCampaign", []edit{{"shard/office/bulk.go", "if confirmed != nil {", "if confirmed != nil {\no.AfterSync(func() { confirmed(true) })"}}},
	{"posts/never-in-doubt", "lab/campaign TestNoConfirmedPostIsLostInAShortCampaign", []edit{{"shard/control/instruments.go", "l.node, l.RecordsInDoubt(subregions)", "l.node, []int{}"}}},
	{"posts/packs-drop-a-batch", "lab/campaign TestNoConfirmedPostIsLostInAShortCampaign", []edit{{"shard/posts/packing.go", "r.count += r.readings.Add(record.Posted)", "r.count += r.readings.Add(record.Posted[:min(len(record.Posted), int(b.Head.Seq%20))])"}}},
	{"danger/judged-by-a-time-that-ran-ahead", "run/sim TestAlarmsAreOnTimeAfterServersWereAllFastWithNoSensorHeard", []edit{
		{"alarm/watch/danger_monitor.go", "date: w.clock.Date(),", "date: w.clock.Now(),"},
		{"shard/control/schedule.go", "n.watchOverrun()", ""},
	}},
	{"label/a-view-outlives-a-carried-digest", "ledger TestViewsChangeNoCarriedDigest", []edit{{"ledger/carried.go", "l.markBeat(d.Sensor)", ""}}},
	{"stream/a-sheet-of-gaps-is-never-cut-again", "ledger TestViewsAndSheetsChangeNoGapAsOutagesComeAndGo", []edit{{"ledger/excerpt/cutter.go", " && alike(c.to, o.to)", ""}}},
	{"label/a-view-outlives-a-report", "ledger TestViewsChangeNoSilence", []edit{{"ledger/track.go", "l.endViews(id)", ""}}},
	{"replication/rival-branch-refused", "shard/control TestEveryBranchOutlivesARollingReplacementOfDisks", []edit{
		{"proto/signedlog/archive.go", "case !b.Genuine(a.public):", "case !b.Genuine(a.public), b.Head.Seq <= a.Vector().Of(b.Head.Incarnation).Seq:"},
	}},
	{"link/follower-joins-a-probe-on-its-way", "run/sim TestNoReplicaReliesOnAReplyThatWasAlreadyOnItsWay", []edit{
		{"shard/fresh/probes.go", "return answered.round,", "for _, a := range p.asks {\nif a.Who >= 0 {\nserved = append(served, a.Ask)\n}\n}\nreturn answered.round,"},
	}},
	{"gateway/request-joins-one-that-has-left", "gateway TestEveryRequestEndsWithRepliesThatAreLaterThanItself", []edit{
		{"gateway/lane.go", "	l := c.lanes.byShape[key]\n	if l != nil &&", "l := c.lanes.byShape[key]\nfor _, f := range c.flights {\nif f.lane == l && l != nil {\nf.board(r, t)\nreturn\n}\n}\nif l != nil &&"},
	}},
	{"link/receipt-before-naming", "storage TestABatchIsNamedOnceABackupConfirmsItOrAfterThreeSeconds", []edit{
		{"storage/receipts.go", "\t\t\t}\n\t\t\tn.name(n.flights[:i+1])", "}\n_ = i"},
	}},
}

// smallLimits is no bug. It shrinks the sizes of pages and lists, so that a small network fills them within minutes.
var smallLimits = plant{name: "small limits", edits: []edit{
	{"proto/signedlog/tips.go", "MaxRecent    = 16", "MaxRecent = 2"},
	{"proto/signedlog/scope.go", "maxChains        = 256", "maxChains = 4"},
	{"proto/message/bounds.go", "PageSize = 1024", "PageSize = 3"},
	{"proto/segment/message.go", "MaxListed = 64", "MaxListed = 4"},
	{"storage/holdings.go", "maxAnnounced = 32", "maxAnnounced = 2"},
	{"shard/carried/recall.go", "recallPage = 2048", "recallPage = 8"},
	{"shard/control/checkpoint.go", "maxUnsaved = 8192", "maxUnsaved = 8"},
	{"ledger/runs.go", "chunkOfPeriods = 256", "chunkOfPeriods = 3"},
	{"proto/signedlog/index.go", "mostPruned = 16384", "mostPruned = 5"},
	{"shard/office/revoked.go", "MaxHeads = 4096", "MaxHeads = 3"},
}}

var firstSmall, smallSeeds = flag.Int("small.seed", 1, "the first seed with small limits"), flag.Int("small.seeds", 50, "how many")

func TestSmallLimitsBreakNoRule(t *testing.T) {
	binary := smallLimits.build(t, "../../../cmd/levee", "build")
	if out, err := exec.CommandContext(t.Context(), binary, "campaign", "--seed", fmt.Sprint(*firstSmall), "--seeds", fmt.Sprint(*smallSeeds)).CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, out)
	}
}

var divided = flag.Bool("divided", false, "look for the planted bugs in networks that are played in parts")

// TestPlantedBugsAreCaught runs the campaign on each bug, until a seed breaks
// the expected rule that passes without the bug.
func TestPlantedBugsAreCaught(t *testing.T) {
	const seeds = 200
	for _, p := range plants {
		t.Run(p.name, func(t *testing.T) {
			binary := p.build(t, "../../../cmd/levee", "build")
			for next := 1; next <= seeds; {
				out, err := exec.CommandContext(t.Context(), binary, "campaign", "--seed", fmt.Sprint(next), "--seeds", fmt.Sprint(seeds+1-next), "--stop-after", "1", "--json", fmt.Sprint("--divided=", *divided)).Output()
				var report Report
				if json.Unmarshal(out, &report) != nil {
					t.Fatalf("%v: %s", err, out)
				}
				for _, failed := range report.Failed {
					for _, v := range failed.Violations {
						caught := strings.Contains(string(v.Rule), p.caughtBy) && passesUnplanted(t, failed.Seed)
						if t.Logf("seed %d breaks %q", failed.Seed, v.Rule); caught {
							return
						}
					}
				}
				next += report.Seeds
			}
			t.Errorf("no seed broke %q", p.caughtBy)
		})
	}
}

func TestPlantedBugsThatNeedTheirMomentAreCaught(t *testing.T) {
	for _, p := range narrowPlants {
		t.Run(p.name, func(t *testing.T) {
			pkg, name, _ := strings.Cut(p.caughtBy, " ")
			test := exec.CommandContext(t.Context(), p.build(t, "../../"+pkg, "test", "-c"), "-test.run", "^"+name+"$")
			test.Dir = t.TempDir() // a property test saves its counterexample there
			if out, _ := test.CombinedOutput(); !strings.Contains(string(out), "--- FAIL: "+name) {
				t.Errorf("%s did not fail: %s", name, out)
			}
		})
	}
}

func passesUnplanted(t *testing.T, seed uint64) bool {
	sc, err := Options{}.Draw(t.Context(), seed)
	if err != nil {
		t.Fatal(err)
	}
	outcome, err := Options{Divided: *divided}.Try(t.Context(), sc)
	return err == nil && len(outcome.Violations) == 0
}

// patched returns the text of each file that has the bug, by its path. One file may take several edits.
func (p plant) patched(t *testing.T) map[string]string {
	texts := map[string]string{}
	for _, e := range p.edits {
		source, err := filepath.Abs(filepath.Join("..", "..", e.file))
		if err != nil {
			t.Fatal(err)
		}
		text, edited := texts[source]
		if !edited {
			original, err := os.ReadFile(source)
			if err != nil {
				t.Fatal(err)
			}
			text = string(original)
		}
		if n := strings.Count(text, e.right); n != 1 {
			t.Errorf("%s has %q %d times; point the plant at the code as it is now", e.file, e.right, n)
		}
		texts[source] = strings.Replace(text, e.right, e.wrong, 1)
	}
	return texts
}

func TestPlantsFitTheCode(t *testing.T) {
	for _, p := range slices.Concat(plants, narrowPlants, []plant{smallLimits}) {
		p.patched(t)
	}
	for _, p := range narrowPlants {
		pkg, name, _ := strings.Cut(p.caughtBy, " ")
		files, _ := filepath.Glob(filepath.Join("..", "..", pkg, "*_test.go"))
		if !slices.ContainsFunc(files, func(file string) bool {
			text, _ := os.ReadFile(file)
			return strings.Contains(string(text), "func "+name+"(")
		}) {
			t.Errorf("%s has no %s, which is to catch %s", pkg, name, p.name)
		}
	}
}

// build returns the path of what a go command makes of a package, with the bug in it.
func (p plant) build(t *testing.T, pkg string, command ...string) string {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	dir, patches := t.TempDir(), map[string]string{}
	for source, text := range p.patched(t) {
		patches[source] = filepath.Join(dir, fmt.Sprint(len(patches), ".go"))
		must(os.WriteFile(patches[source], []byte(text), 0o600))
	}
	overlay, binary := filepath.Join(dir, "overlay.json"), filepath.Join(dir, "planted")
	replace, err := json.Marshal(map[string]any{"Replace": patches})
	must(err)
	must(os.WriteFile(overlay, replace, 0o600))
	if out, err := exec.CommandContext(t.Context(), "go", append(command, "-overlay", overlay, "-o", binary, pkg)...).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return binary
}
