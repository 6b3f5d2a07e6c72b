package check

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/judge/loadgen"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/world/truth"
)

const allowed Rule = ""

var proof = []api.Alarm{{ID: "a", Kind: api.Misbehaviour, Subregions: []int{1}, Proven: []string{"storage 1"}}}

// Each case spoils the honest world in one way and names the one rule that must
// catch it, or does something close that the documents allow.
var plants = []struct {
	name  string
	rule  Rule
	plant func(*world)
}{
	{"nothing", allowed, func(*world) {}},
	{"nothing lost", allowed, (*world).completed},

	{"a stored row left out of a complete answer", completeIsWhole, func(w *world) { w.completed(); w.Answer.Readings = nil }},
	{"the same with every holder captured", completeIsWhole, func(w *world) {
		w.completed()
		w.Answer.Readings = nil
		w.capture("storage 1", 1)
		w.capture("storage 2", 2)
	}},
	{"a captured sensor's stored row left out", completeIsWhole, func(w *world) {
		w.completed()
		w.Answer.Readings = nil
		w.capture("sensor 10", 1)
	}},
	{"a row at the watermark left out", completeIsWhole, func(w *world) {
		w.completed()
		w.add(store(20, w.Answer.Watermark, 81, 1)...)
		w.Answer.Subregions[1].Expected, w.Answer.Subregions[1].Delivered = 3, 2
	}},
	{"a row newer than the watermark left out", allowed, func(w *world) { w.completed(); w.add(store(20, w.Answer.Watermark+1, 81, 1)...) }},
	{"a row at the window's open end left out", allowed, func(w *world) { w.completed(); w.add(store(20, w.Answer.From, 81, 1)...) }},
	{"a better label than a part's", oneLabel, func(w *world) { w.Answer.Label = api.Complete }},
	{"an unknown label", oneLabel, func(w *world) { w.label("fine") }},
	{"status 503 with an available answer", oneLabel, func(w *world) {
		w.Headers = &loadgen.Headers{Label: string(w.Answer.Label), Watermark: w.Answer.Watermark.String(), Status: 503}
	}},
	{"a header that differs", oneLabel, func(w *world) {
		w.Headers = &loadgen.Headers{Label: "complete", Watermark: w.Answer.Watermark.String()}
	}},

	{"an invented row", nothingForged, func(w *world) {
		w.Answer.Readings = append(w.Answer.Readings, api.Reading{Sensor: stored, Subregion: 1, Time: timeOf(40), Value: 99})
	}},
	{"an altered value", nothingForged, func(w *world) {
		w.Answer.Readings = append(w.Answer.Readings, api.Reading{Sensor: ordinary, Subregion: 1, Time: timeOf(ordinary), Value: 80.1})
	}},
	{"a row moved next door", nothingForged, func(w *world) {
		w.Answer.Readings = slices.Insert(w.Answer.Readings, 0, api.Reading{Sensor: stored, Time: timeOf(stored), Value: 83.4})
	}},
	{"both versions of a captured sensor's slot", allowed, func(w *world) {
		w.capture("sensor 10", 1)
		w.add(produce(stored, timeOf(stored), 99, 1))
		w.Answer.Readings = append(w.Answer.Readings, api.Reading{Sensor: stored, Subregion: 1, Time: timeOf(stored), Value: 99})
	}},

	{"a witnessed loss not listed", witnessedListed, func(w *world) { w.Answer.Gaps = w.Answer.Gaps[1:] }},
	{"a gap without a cause", witnessedListed, func(w *world) { w.Answer.Gaps[0].Cause = "" }},
	{"an in-range loss called out of range", witnessedListed, func(w *world) { w.Query.AllGaps, w.Answer.Gaps[0].OutOfRange = true, true }},
	{"a silent loss not listed", slotsAccounted, func(w *world) { w.Answer.Gaps = w.Answer.Gaps[:1] }},
	{"a retired sensor's silent loss not listed", allowed, func(w *world) { w.excuse(start) }},
	{"the same without a trace", excusesAreCounted, func(w *world) { w.excuse(start); w.Answer.Subregions[1].Retired = 0 }},
	{"the same although it was retired afterwards", slotsAccounted, func(w *world) { w.excuse(timeOf(20)) }},
	{"the same after it was enrolled again", slotsAccounted, func(w *world) {
		w.excuse(start, api.Action{At: timeOf(1), What: "enroll", Subject: "sensor 14"})
	}},
	{"a silent loss two subregions from where it was last heard", slotsAccounted, func(w *world) {
		w.Answer.Gaps = w.Answer.Gaps[:1]
		w.add(store(unheard, start-10*minute, 50, 3)...)
	}},
	{"a dead sensor's slot not listed", silenceIsAGap, func(w *world) { w.fault(truth.Dead, "sensor 10", 1, timeOf(20)) }},
	{"the same after it came back here", silenceIsAGap, func(w *world) {
		w.fault(truth.Dead, "sensor 10", 1, timeOf(20))
		w.repair("sensor 10", 1, timeOf(50))
	}},
	{"a dead sensor's slot still to come", allowed, func(w *world) { w.fault(truth.Dead, "sensor 16", 1, timeOf(20)) }},

	{"a stored reading lost in a crash", storedSurvives, func(w *world) {
		w.storedAsGap()
		w.fault(truth.Wipe, "storage 1", 1, timeOf(20))
		w.repair("storage 1", 1, timeOf(30))
	}},
	{"a stored reading lost with both copies", allowed, func(w *world) {
		w.storedAsGap()
		w.fault(truth.Wipe, "storage 1", 1, timeOf(20))
		w.fault(truth.Wipe, "storage 2", 2, timeOf(21))
		w.repair("storage 1", 1, timeOf(30))
	}},
	{"a stored reading lost to a capture and, after its repair, a wipe", storedSurvives, func(w *world) {
		w.storedAsGap()
		w.captureUntil("storage 1", 1, start-8*minute)
		w.wipe(1, start-7*minute)
		w.wipe(2, timeOf(20))
	}},
	{"the same with the captured node wiped too early", allowed, func(w *world) {
		w.storedAsGap()
		w.captureUntil("storage 1", 1, start-6*minute)
		w.wipe(1, start-7*minute)
		w.wipe(2, timeOf(20))
	}},
	{"a stored reading lost although both disks went before it was taken", storedSurvives, func(w *world) {
		w.storedAsGap()
		w.wipe(1, start-2*minute)
		w.wipe(2, start-2*minute)
	}},
	{"a stored reading lost while a backup's clock was wrong", storedSurvives, func(w *world) {
		w.storedAsGap()
		w.fault(truth.SkewClock, "storage 2", 2, start)
		w.wipe(1, timeOf(20))
	}},
	{"complete a moment after a kill", downUnavailable, func(w *world) { w.fault(truth.Kill, "storage 0", 0, w.Sent.Stamp()-1) }},
	{"complete after a kill that only the machine it left has ended", downUnavailable, func(w *world) {
		w.seated(2, truth.Fault, truth.Kill, start)
		w.seated(1, truth.Repair, "", start+second)
	}},
	{"complete after a cut of a node that has moved, noted by hand", downUnavailable, func(w *world) {
		w.seated(2, truth.Repair, "", start)
		w.fault(truth.Cut, "storage 0", 0, start+second)
	}},
	{"complete after the copy that a move left behind is stopped", allowed, func(w *world) {
		w.seated(2, truth.Repair, "", start)
		w.seated(1, truth.Fault, truth.Kill, start+second)
	}},
	{"gaps-explained during a pause", downUnavailable, func(w *world) { w.fault(truth.Pause, "storage 1", 1, start) }},
	{"a kill while the query was under way", allowed, func(w *world) { w.fault(truth.Kill, "storage 0", 0, w.Sent.Stamp()+1) }},
	{"a repair while the query was under way", allowed, func(w *world) {
		w.fault(truth.Kill, "storage 0", 0, start)
		w.repair("storage 0", 0, w.Sent.Stamp()+1)
	}},
	{"a kill before the cluster started again", allowed, func(w *world) {
		w.fault(truth.Kill, "storage 0", 0, start)
		w.repair(truth.Cluster, 0, timeOf(30))
	}},
	{"unavailable without rows", allowed, func(w *world) { w.label(api.Unavailable); w.Answer.Readings = nil }},
	{"a stored reading that an unavailable part has lost", nothingExpires, func(w *world) { w.hideOld() }},
	{"the same while a control process recovers", allowed, func(w *world) {
		w.hideOld()
		w.fault(truth.Wipe, "control 0", 0, timeOf(20))
		w.repair("control 0", 0, timeOf(21))
	}},
	{"a fresh window called expired", nothingExpires, func(w *world) {
		w.label(api.Unavailable)
		w.Answer.Subregions[1].Reason = "the window reaches into expired data"
	}},
	{"an acknowledged reading without witnesses lost", storedSurvives, func(w *world) {
		w.events = slices.DeleteFunc(w.events, func(e truth.Event) bool { return e.Sensor == stored && e.Event == truth.Witnessed })
		w.storedAsGap()
	}},
	{"complete 4 s after a cut from the radio", downUnavailable, func(w *world) { w.fault(truth.CutRadio, "storage 0", 0, timeOf(56)) }},
	{"complete 4 s after its receipts were cut", downUnavailable, func(w *world) { w.fault(truth.CutReceipts, "storage 0", 0, timeOf(56)) }},
	{"complete 4 s after its radio process died", downUnavailable, func(w *world) { w.fault(truth.Kill, "radio 0", 0, timeOf(56)) }},
	{"complete 4 s after a cut from its backups", downUnavailable, func(w *world) { w.fault(truth.CutBackup, "storage 0", 0, timeOf(56)) }},
	{"the same over a slow link", allowed, func(w *world) {
		w.fault(slowFault, "storage 2", 2, start)
		w.fault(truth.CutBackup, "storage 0", 0, timeOf(56))
	}},
	{"complete 3 s after a cut from the radio", allowed, func(w *world) { w.fault(truth.CutRadio, "storage 0", 0, timeOf(57)) }},
	{"complete 3 s after a cut from its backups", allowed, func(w *world) { w.fault(truth.CutBackup, "storage 0", 0, timeOf(57)) }},

	{"no watermark", watermarkIsSound, func(w *world) { w.Answer.Watermark = 0 }},
	{"a watermark in the future", watermarkIsSound, func(w *world) { w.Answer.Watermark += minute }},
	{"a gap newer than the watermark", watermarkIsSound, func(w *world) { w.Answer.Watermark = timeOf(unheard) - 1 }},
	{"complete wholly after the watermark", watermarkIsSound, func(w *world) {
		w.completed()
		w.Answer.Watermark, w.Answer.Subregions[1] = start, api.Part{Subregion: 1, Label: api.Complete}
	}},

	{"complete a year before the network began", canBeMet, func(w *world) {
		w.empty()
		w.Query.Last, w.Query.From, w.Query.To = 0, start-525600*minute, start-525590*minute
		w.Answer.From, w.Answer.To = w.Query.From, w.Query.To
		w.Answer.Subregions[1] = api.Part{Subregion: 1, Label: api.Complete}
	}},
	{"complete for bounds that no value can meet", canBeMet, func(w *world) { w.empty(); w.Query.Below = new(80.1) }},
	{"complete for bounds that one value can meet", allowed, func(w *world) { w.empty(); w.Query.Max = new(80.1) }},

	{"a part left out", answersTheQuery, func(w *world) { w.Answer.Subregions = w.Answer.Subregions[1:] }},
	{"a shortened window", answersTheQuery, func(w *world) { w.Answer.From += second }},
	{"a cached answer", answersTheQuery, func(w *world) { w.Answer.From -= second; w.Answer.To -= second }},
	{"an answer by a clock that is a little slow", allowed, func(w *world) { w.slowClock(2 * second) }},
	{"an answer by a clock that should stand aside", answersTheQuery, func(w *world) { w.slowClock(4 * second) }},
	{"the same from a process that started with it and vouches for nothing", allowed, func(w *world) {
		w.slowClock(4 * second)
		w.fault(truth.Kill, "control 0", 0, timeOf(1))
		w.Answer.Subregions[0].Label, w.Answer.Subregions[0].Reason = api.Unavailable, "down"
		w.label(api.Unavailable)
	}},
	{"the same although it vouches for a part", answersTheQuery, func(w *world) {
		w.slowClock(4 * second)
		w.fault(truth.Kill, "control 0", 0, timeOf(1))
		w.label(api.Unavailable)
	}},
	{"an answer by a creeping clock that vouches for nothing", allowed, func(w *world) {
		w.slowClock(4 * second)
		w.fault(truth.CreepClock, "control 0", 0, start)
		w.Answer.Subregions[0].Label, w.Answer.Subregions[0].Reason = api.Unavailable, "down"
		w.label(api.Unavailable)
	}},
	{"an answer by a creeping clock that vouches for a part", answersTheQuery, func(w *world) {
		w.slowClock(4 * second)
		w.fault(truth.CreepClock, "control 0", 0, start)
		w.label(api.Unavailable)
	}},
	{"a row twice", rowsBelong, func(w *world) { w.Answer.Readings = slices.Repeat(w.Answer.Readings, 2) }},
	{"a row at a strict bound", rowsBelong, func(w *world) {
		w.Answer.Readings = append(w.Answer.Readings, api.Reading{Sensor: ordinary, Subregion: 1, Time: timeOf(ordinary), Value: 80})
	}},
	{"a wrong band", bandsAreTrue, func(w *world) { w.Answer.Gaps[0].Band = band(80, 85) }},
	{"an invented pending entry", bandsAreTrue, func(w *world) {
		w.Answer.Pending = []api.Pending{{Sensor: stored, Subregion: 1, Time: timeOf(55), Band: *band(80, 85)}}
	}},
	{"a gap whose band is out of range", gapsBelong, func(w *world) {
		w.Answer.Gaps = append(w.Answer.Gaps, api.Gap{
			Sensor: ordinary, Subregion: 1, From: timeOf(ordinary), To: timeOf(ordinary), Cause: api.LostInTransit, Band: band(75, 80),
		})
	}},
	{"silence called lost in transit", gapsBelong, func(w *world) { w.Answer.Gaps[1].Cause = api.LostInTransit }},
	{"complete with gaps", labelFits, func(w *world) { w.label(api.Complete) }},
	{"withheld without suspect", labelFits, func(w *world) { w.capture("storage 1", 1); w.Answer.Gaps[0].Cause = api.Withheld }},
	{"counts that do not add up", labelFits, func(w *world) { w.Answer.Subregions[1].Expected++ }},

	{"withheld by an honest node", noFalseWithheld, func(w *world) {
		w.capture("storage 2", 2)
		w.label(api.Suspect)
		w.Answer.Gaps[0].Cause = api.Withheld
	}},
	{"withheld by a node that was wiped after its capture", noFalseWithheld, func(w *world) {
		w.captureUntil("storage 1", 1, start-8*minute)
		w.wipe(1, start-7*minute)
		w.label(api.Suspect)
		w.Answer.Gaps[0].Cause = api.Withheld
	}},
	{"an honest node proven", noFalseProof, func(w *world) { w.observe(timeOf(50), proof) }},
	{"a captured node proven", allowed, func(w *world) { w.capture("storage 1", 1); w.observe(timeOf(50), proof) }},
	{"a proof forgotten", recordsAreKept, func(w *world) {
		w.capture("storage 1", 1)
		w.observe(timeOf(10), proof)
		w.observe(timeOf(50), nil)
	}},
	{"a proof lost with a control process", recordsAreKept, func(w *world) {
		w.capture("storage 1", 1)
		w.observe(timeOf(10), proof)
		w.fault(truth.Wipe, "control 0", 0, timeOf(10)+1)
		w.observe(timeOf(50), nil)
	}},
	{"a proof still missing after a cut has healed", recordsAreKept, func(w *world) {
		w.capture("storage 1", 1)
		w.observe(timeOf(1), proof)
		w.fault(truth.Cut, "control 0", 0, timeOf(2))
		w.repair("control 0", 0, timeOf(3))
		w.observe(timeOf(50), nil)
	}},
	{"a proof that a control process cannot pass on", allowed, func(w *world) {
		w.capture("storage 1", 1)
		w.fault(truth.Cut, "control 0", 0, timeOf(1))
		w.observe(timeOf(10), proof)
		w.observe(timeOf(50), nil)
		w.observations[1].Control = 1
	}},
	{"a proof forgotten by a control process that is cut off", recordsAreKept, func(w *world) {
		w.capture("storage 1", 1)
		w.fault(truth.Cut, "control 0", 0, timeOf(1))
		w.observe(timeOf(10), proof)
		w.observe(timeOf(11), nil)
	}},
	{"a proof lost while nodes far away are captured", recordsAreKept, func(w *world) {
		for _, s := range []int{1, 6, 7} {
			w.capture(fmt.Sprint("storage ", s), s)
		}
		w.observe(timeOf(10), proof)
		w.fault(truth.Wipe, "control 0", 0, timeOf(11))
		w.observe(timeOf(50), nil)
	}},
	{"a proof lost with every disk that held it", allowed, func(w *world) { w.loseProof(0, 1, 2) }},
	{"a proof lost although one of its holders kept its disk", recordsAreKept, func(w *world) { w.loseProof(1, 2) }},
	{"two loads that each observe their own stretch", allowed, func(w *world) {
		w.capture("storage 1", 1)
		w.observe(timeOf(10), proof, api.Action{At: start, What: "ack", Subject: "a"})
		w.observe(timeOf(50), nil)
		w.observations[0].Stretch, w.observations[1].Stretch = &roster.Span{Last: 3}, &roster.Span{First: 4, Last: 7}
	}},
	{"a pending action that goes", allowed, func(w *world) {
		w.observe(timeOf(10), nil, api.Action{At: start, What: "note", Pending: true})
		w.observe(timeOf(50), nil)
	}},
	{"an action that goes once it is no longer pending", recordsAreKept, func(w *world) {
		w.observe(timeOf(10), nil, api.Action{At: start, What: "note", Pending: true})
		w.observe(timeOf(12), nil, api.Action{At: start, What: "note"})
		w.observe(timeOf(50), nil)
	}},
	{"a confirmed action that is pending again, and goes", recordsAreKept, func(w *world) {
		w.observe(timeOf(10), nil, api.Action{At: start, What: "note"})
		w.observe(timeOf(12), nil, api.Action{At: start, What: "note", Pending: true})
		w.observe(timeOf(50), nil)
	}},
	{"an alarm that leaves its subregion's label alone", alarmIsSuspect, func(w *world) {
		w.capture("sensor 7", 1)
		w.observe(timeOf(20), nil)
		w.observe(timeOf(21), []api.Alarm{{Kind: api.Misbehaviour, Subregions: []int{1}}})
	}},
	{"an alarm that a marked list had first", alarmIsSuspect, func(w *world) {
		w.capture("sensor 7", 1)
		w.observe(timeOf(20), nil)
		w.observe(timeOf(21), []api.Alarm{{Kind: api.Misbehaviour, Subregions: []int{1}}})
		w.observe(timeOf(22), []api.Alarm{{Kind: api.Misbehaviour, Subregions: []int{1}}})
		w.observations[1].Short = true
	}},
	{"an alarm from before the window that a cut-off replica missed", allowed, func(w *world) {
		w.capture("sensor 7", 1)
		w.fault(truth.Cut, "control 0", 0, timeOf(19))
		w.repair("control 0", 0, timeOf(20))
		w.observe(timeOf(20), nil)
		w.observe(timeOf(21), []api.Alarm{{Kind: api.Misbehaviour, Subregions: []int{1}, Raised: w.Answer.From - minute}})
	}},
	{"an alarm from within the window that a cut-off replica missed", alarmIsSuspect, func(w *world) {
		w.capture("sensor 7", 1)
		w.fault(truth.Cut, "control 0", 0, timeOf(19))
		w.repair("control 0", 0, timeOf(20))
		w.observe(timeOf(20), nil)
		w.observe(timeOf(21), []api.Alarm{{Kind: api.Misbehaviour, Subregions: []int{1}, Raised: timeOf(19)}})
	}},
	{"an alarm that a sound replica missed, dated before the window", alarmIsSuspect, func(w *world) {
		w.capture("sensor 7", 1)
		w.fault(truth.Cut, "control 1", 0, timeOf(19))
		w.repair("control 1", 0, timeOf(20))
		w.observe(timeOf(20), nil)
		w.observe(timeOf(21), []api.Alarm{{Kind: api.Misbehaviour, Subregions: []int{1}, Raised: w.Answer.From - minute}})
	}},
	{"an alarm about a process forgotten", recordsAreKept, func(w *world) {
		w.observe(timeOf(10), []api.Alarm{{Kind: "control-down", Processes: []string{"control 1"}}})
		w.observe(timeOf(50), nil)
	}},
	{"an operator's action forgotten", recordsAreKept, func(w *world) {
		w.observe(timeOf(10), nil, api.Action{At: start, What: "ack", Subject: "a"})
		w.observe(timeOf(50), nil)
	}},
}

func TestEachPlantedViolationIsCaught(t *testing.T) {
	first, rest := &roster.Span{}, &roster.Span{First: 1, Last: subregions - 1}
	for _, tc := range plants {
		t.Run(tc.name, func(t *testing.T) {
			w := newWorld()
			tc.plant(w)
			for how, result := range map[string]*Result{
				"whole":      w.check(Options{}),
				"by stretch": Merged(w.check(Options{Scope: first}), w.check(Options{Scope: rest})),
				"by sensor": Merged(
					w.check(Options{Scope: first, Covers: func(id int) bool { return id <= stored }}),
					w.check(Options{Scope: rest, Covers: func(id int) bool { return id > stored }})),
			} {
				got := slices.Collect(maps.Keys(result.Broken))
				if tc.rule == allowed && len(got) > 0 || tc.rule != allowed && !slices.Equal(got, []Rule{tc.rule}) {
					t.Errorf("%s: want %q, got:\n%s", how, tc.rule, result.Details())
				}
			}
		})
	}
}

// Counts need all of a subregion's truth, so a check by sensor leaves them out.
func TestAnUncountedReadingIsCaught(t *testing.T) {
	w := newWorld()
	w.completed()
	w.add(store(20, timeOf(20), 50, 1)...)
	if r := w.check(Options{}); r.BrokenPromises != 1 || r.Broken[countsAreTrue] != 1 {
		t.Error(r.Details())
	}
}

func TestASpareGoesUncountedOnlyUntilItIsEnrolled(t *testing.T) {
	for enrolled, broken := range map[bool]int{false: 0, true: 1} {
		w := newWorld()
		w.completed()
		w.add(produce(700, timeOf(41), 50, 1)) // over a period after the first reading
		c := w.checker(Options{})
		if enrolled {
			c.Action(api.Action{At: start, What: api.VerbEnroll, Subject: "sensor 700"})
		}
		c.Exchange(&w.Exchange)
		if r := c.Result(); r.Broken[countsAreTrue] != broken {
			t.Errorf("enrolled: %v. %s", enrolled, r.Details())
		}
	}
}

func TestASparesReceiptsPutItInServiceUnlessItWasRevokedBeforeThem(t *testing.T) {
	for revoked, broken := range map[api.Time]bool{timeOf(35): false, timeOf(41) + 5*minute: true} {
		w := newWorld()
		w.completed()
		w.add(store(700, timeOf(41), 50, 1)...)
		c := w.checker(Options{})
		c.Action(api.Action{At: revoked, What: api.VerbRevoke, Subject: "sensor 700"})
		c.Exchange(&w.Exchange)
		if r := c.Result(); (r.Broken[countsAreTrue] > 0) != broken {
			t.Errorf("revoked at %v: %s", revoked, r.Details())
		}
	}
}

func TestOnlyReadingsNearABorderCountWithThoseAcrossIt(t *testing.T) {
	rule := &api.Rule{Threshold: api.Threshold{Kind: "pressure", Above: new(80.0), Count: 2, Within: 50, Over: api.Duration(time.Minute)}}
	for km, want := range map[float64]bool{1.49: true, 1.1: false} {
		own, other := produce(20, timeOf(20), 90, 2), produce(22, timeOf(22), 90, 3)
		own.KM, other.KM = km, 1.51
		w := world{events: []truth.Event{own, other}}
		h := w.checker(Options{Network: Network{Length: 500, Crossing: time.Hour}}).history
		if got := h.mayHaveMet(2, rule, interval{timeOf(30), timeOf(31)}); got != want {
			t.Errorf("with its own at km %v, the rule may have been met: %v", km, got)
		}
	}
}

func TestComingBackElsewhereExcusesOnlyTheLastOfASilence(t *testing.T) {
	for crossing, broken := range map[time.Duration]int{20 * time.Second: 1, 2 * time.Minute: 0} {
		w := newWorld()
		w.fault(truth.Dead, "sensor 10", 1, timeOf(20))
		w.repair("sensor 10", 2, timeOf(50))
		w.add(produce(stored, timeOf(70), 50, 2))
		if r := w.check(Options{Network: Network{Crossing: crossing}}); r.Broken[silenceIsAGap] != broken {
			t.Errorf("crossing in %v: %s", crossing, r.Details())
		}
	}
}

func TestARadioCutShowsInThreeSecondsFromFourNeighboursOn(t *testing.T) {
	for sensors, want := range map[int]time.Duration{200: 3 * time.Second, 20: 3 * time.Second, 19: 98 * time.Second, 15: 135 * time.Second} {
		config := roster.DefaultConfig(0, 2)
		config.Sensors[1] = sensors
		plan, err := roster.NewPlan(config)
		if err != nil {
			t.Fatal(err)
		}
		if got := radioCutShows(plan, 1); got.Round(time.Second) != want {
			t.Errorf("%v with %d sensors", got, sensors)
		}
	}
}

func TestThirtySensorsIn500MetresAreSparse(t *testing.T) {
	config := roster.DefaultConfig(0, 2)
	config.Sensors[1] = 30
	plan, err := roster.NewPlan(config)
	if err != nil {
		t.Fatal(err)
	}
	if usual, thirty := isDense(plan, 0), isDense(plan, 1); !usual || thirty {
		t.Errorf("dense: %v, and %v with 30 sensors", usual, thirty)
	}
}

func TestHearingARetiredSensorVoidsItsExcuse(t *testing.T) {
	w := newWorld()
	w.excuse(start)
	back := api.Reading{Sensor: unheard, Subregion: 1, Time: timeOf(unheard + 30), Value: 91}
	w.add(store(unheard, back.Time, back.Value, 1)...)
	w.Answer.Readings = append(w.Answer.Readings, back)
	c := w.checker(Options{})
	c.Exchange(&w.Exchange)
	w.Sent = w.Received + nanos(1)
	w.Received, w.Answer.From, w.Answer.To = w.Sent, w.Sent.Stamp()-minute, w.Sent.Stamp()
	c.Exchange(&w.Exchange)
	if r := c.Result(); r.BrokenPromises != 1 || r.Broken[slotsAccounted] != 1 {
		t.Error(r.Details())
	}
}

func TestAnEnrolmentHasTimeToSpreadOnlyAfterEveryHolderWasOut(t *testing.T) {
	for _, tc := range []struct {
		out    int
		back   api.Time
		broken int
	}{{3, 50 * second, 0}, {2, 50 * second, 1}, {3, 40 * second, 1}} {
		w := newWorld()
		w.excuse(start, api.Action{At: timeOf(1), What: "enroll", Subject: "sensor 14"})
		for n := range tc.out {
			w.fault(truth.Kill, string(message.StorageName(n)), n, start)
			w.repair(string(message.StorageName(n)), n, start+tc.back)
		}
		if r := w.check(Options{}); r.Broken[slotsAccounted] != tc.broken {
			t.Errorf("%+v: %s", tc, r.Details())
		}
	}
}

func TestOnlyARepeatedActionOnAWideAlarmNeedsAllItsSubregionsToPassItOn(t *testing.T) {
	acked := []api.Action{{At: start - minute, What: "ack", Subject: "a"}}
	noted := []api.Action{{At: start - minute, What: "note", Subject: "a"}}
	for _, tc := range []struct {
		down, broken int
		earlier      []api.Action
	}{{0, 1, acked}, {1, 1, acked}, {2, 0, acked}, {2, 1, nil}, {2, 1, noted}} {
		w, alarms := newWorld(), []api.Alarm{{ID: "a", Kind: api.NodeDown, Subregions: []int{0, subregions - 1}}}
		for n := range tc.down {
			w.fault(truth.Kill, string(message.StorageName(n)), n, start)
		}
		w.observe(timeOf(20), alarms, append(tc.earlier, api.Action{At: start, What: "ack", Subject: "a"})...)
		w.observe(timeOf(50), alarms, tc.earlier...)
		w.observations[1].Control = 1
		if r := w.check(Options{}); r.Broken[recordsAreKept] != tc.broken {
			t.Errorf("%+v: %s", tc, r.Details())
		}
	}
}

func TestAReadingAfterAStrandedEnrolmentLeavesTheExcuseBeforeIt(t *testing.T) {
	w := newWorld()
	w.excuse(start, api.Action{At: timeOf(unheard + 10), What: "enroll", Subject: "sensor 14"})
	for n := range 3 {
		w.fault(truth.Kill, string(message.StorageName(n)), n, timeOf(unheard+9))
		w.repair(string(message.StorageName(n)), n, start+55*second)
	}
	back := api.Reading{Sensor: unheard, Subregion: 1, Time: timeOf(unheard + 30), Value: 91}
	w.add(store(unheard, back.Time, back.Value, 1)...)
	w.Answer.Readings = append(w.Answer.Readings, back)
	c := w.checker(Options{})
	c.Exchange(&w.Exchange)
	w.Sent = w.Received + nanos(1)
	w.Received, w.Answer.From, w.Answer.To = w.Sent, w.Sent.Stamp()-minute, w.Sent.Stamp()
	c.Exchange(&w.Exchange)
	if r := c.Result(); r.Broken[slotsAccounted] != 0 {
		t.Error(r.Details())
	}
}

func TestAnEnrolmentBindsUnlessItIsUnconfirmedAndMayHaveBeenMissed(t *testing.T) {
	enrolment := api.Action{At: timeOf(unheard) - 3*second, What: "enroll", Subject: "sensor 14"}
	for _, c := range []struct {
		name             string
		fault            string
		from, to         api.Time
		holdersOut       int
		confirmed, binds bool
	}{
		{"it died at once", truth.PowerLoss, 100, minute, 0, false, false},
		{"it had confirmed", truth.PowerLoss, 100, minute, 0, true, true},
		{"it died later", truth.PowerLoss, 2 * second, minute, 0, false, true},
		{"it lost its disk later, but one holder had it", truth.Wipe, 9 * second, 10 * second, 2, false, true},
		{"it lost its disk later, and no holder had it", truth.Wipe, 9 * second, 10 * second, 3, false, false},
		{"it had confirmed, and lost its disk", truth.Wipe, 9 * second, 10 * second, 3, true, true},
		{"it had confirmed as every holder died", truth.Kill, 100, minute, 3, true, true},
		{"it was back before", truth.Kill, -9 * second, -second, 3, false, true},
	} {
		w := newWorld()
		w.excuse(start - minute)
		w.fault(c.fault, "control 1", 0, enrolment.At+c.from)
		w.repair("control 1", 0, enrolment.At+c.to)
		for n := range c.holdersOut {
			how := truth.CutControl
			if c.confirmed {
				how = truth.Kill // which would strand an order that was not
			}
			w.fault(how, string(message.StorageName(n)), n, enrolment.At)
			w.repair(string(message.StorageName(n)), n, start+50*second)
		}
		checker := w.checker(Options{})
		if checker.Taken(enrolment, 1); c.confirmed {
			checker.Confirmed(enrolment, enrolment.At+50)
		}
		checker.Exchange(&w.Exchange)
		if r := checker.Result(); (r.Broken[slotsAccounted] > 0) != c.binds {
			t.Errorf("%s: %s", c.name, r.Details())
		}
	}
}

func TestAnUnconfirmedEnrolmentMayBeStuckOnlyInTheProcessThatTookIt(t *testing.T) {
	enrolment := api.Action{At: timeOf(unheard) - 3*second, What: "enroll", Subject: "sensor 14"}
	for _, c := range []struct {
		name, fault      string
		struck, taker    int
		from, to         api.Time
		confirmed, binds bool
	}{
		{"it had moved", "move", 1, 1, -second, minute, false, false},
		{"it had been rekeyed", "rekey", 1, 1, -second, minute, false, false},
		{"its site was poor", truth.Degrade, 1, 1, -second, minute, false, false},
		{"it confirmed all the same", truth.Degrade, 1, 1, -second, minute, true, true},
		{"another's site was poor", truth.Degrade, 2, 1, -second, minute, false, true},
		{"another had moved", "move", 2, 1, -second, minute, false, true},
		{"it answers itself", truth.Degrade, 0, 0, -second, minute, false, true},
		{"its site was mended before", truth.Degrade, 1, 1, -9 * second, -second, false, true},
		{"its site turned poor later", truth.Degrade, 1, 1, 2 * second, minute, false, true},
	} {
		w := newWorld()
		w.Server = new(0)
		w.excuse(start - minute)
		w.fault(c.fault, message.ControlAddr(c.struck).String(), 0, enrolment.At+c.from)
		w.repair(message.ControlAddr(c.struck).String(), 0, enrolment.At+c.to)
		checker := w.checker(Options{})
		if checker.Taken(enrolment, c.taker); c.confirmed {
			checker.Confirmed(enrolment, enrolment.At+50)
		}
		checker.Exchange(&w.Exchange)
		if r := checker.Result(); (r.Broken[slotsAccounted] > 0) != c.binds {
			t.Errorf("%s: %s", c.name, r.Details())
		}
	}
}

func TestAStuckEnrolmentMayGoOnlyWithTheDiskThatHasIt(t *testing.T) {
	enrolment := api.Action{At: timeOf(unheard) - 3*second, What: "enroll", Subject: "sensor 14"}
	for _, c := range []struct {
		name, fault, struck string
		at                  api.Time
		confirmed, binds    bool
	}{
		{"wiped afterwards", truth.Wipe, "control 0", 2 * second, false, false},
		{"wiped once it had confirmed", truth.Wipe, "control 0", 2 * second, true, true},
		{"wiped before", truth.Wipe, "control 0", -9 * second, false, true},
		{"only killed", truth.Kill, "control 0", 2 * second, false, true},
		{"its twin was wiped", truth.Wipe, "control 1", 2 * second, false, true},
	} {
		w := newWorld()
		w.Server = new(0)
		w.excuse(start - minute)
		w.fault("move", "control 0", 0, enrolment.At-second)
		w.fault(c.fault, c.struck, 0, enrolment.At+c.at)
		w.repair(c.struck, 0, enrolment.At+c.at+second)
		checker := w.checker(Options{})
		if checker.Taken(enrolment, 0); c.confirmed {
			checker.Confirmed(enrolment, enrolment.At+50)
		}
		checker.Exchange(&w.Exchange)
		if r := checker.Result(); (r.Broken[slotsAccounted] > 0) != c.binds {
			t.Errorf("%s: %s", c.name, r.Details())
		}
	}
}
