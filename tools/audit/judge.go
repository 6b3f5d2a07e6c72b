package main

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// A rule is one promise, or one side of it.
type rule string

const (
	oneLabel       rule = "1: the label is the worst of the parts"
	noneMissing    rule = "1: complete lacks no reading"
	noneForged     rule = "2: every row was produced"
	gapsListed     rule = "3: what is missing is a gap"
	gapsTrue       rule = "3: causes and bands are true"
	survives       rule = "4: acknowledged readings survive"
	freshShown     rule = "4: what was acknowledged since the watermark is a row"
	downShows      rule = "4: a node that is down is unavailable"
	watermarkTrue  rule = "5: the watermark is stated and recent"
	fitsQuery      rule = "the answer fits the query"
	silenceListed  rule = "a slot that was not taken is a gap"
	revokedStay    rule = "a revoked sensor stays out"
	seriesTrue     rule = "a series counts what was taken"
	streamsAddUp   rule = "streams add up, from a new probe"
	noneFramed     rule = "nobody is framed"
	notesKept      rule = "the operator log is kept"
	pendingTrue    rule = "what is pending was taken, after the watermark"
	keptInFull     rule = "nothing expires early"
	proofsHold     rule = "a proof verifies"
	tokensEnd      rule = "a revoked token is refused"
	tokensKept     rule = "a token that was added is taken"
	dangerReal     rule = "a danger's peak was taken"
	dangerShown    rule = "plain danger has an alarm"
	dangerPast     rule = "danger that has passed had an alarm"
	alarmsKept     rule = "danger and misbehaviour stay in the list"
	notBeforeAdded rule = "an added subregion vouches for no earlier time"
	pastStays      rule = "a change of the plan changes no past answer"
	lateShown      rule = "a stream sends what its window has passed, or says so"
	theftUndone    rule = "a revoked token's retirement is withdrawn"
	recovers       rule = "every subregion ends available"
	copiesMade     rule = "every log ends with three copies"
)

// spreadsIn is how long a confirmed action may take to reach every control process.
const spreadsIn = 15 * time.Second

// A verdict counts how often each rule applied, and has each breach.
type verdict struct {
	seen    map[string]int
	applied map[rule]int
	broken  map[rule][]string
}

func newVerdict() *verdict {
	return &verdict{seen: map[string]int{}, applied: map[rule]int{}, broken: map[rule][]string{}}
}

// hold applies a rule to something about an entry.
func (v *verdict) hold(r rule, kept bool, e *entry, about any) {
	v.applied[r]++
	if !kept {
		v.broken[r] = append(v.broken[r], fmt.Sprintf("%+v in %s, control %d, got %s", about, e.Path, e.Control, e.Got.UTC().Format(milliseconds)))
	}
}

func total(verdicts []*verdict) *verdict {
	sum := newVerdict()
	for _, v := range verdicts {
		for what, n := range v.seen {
			sum.seen[what] += n
		}
		for r, n := range v.applied {
			sum.applied[r] += n
			sum.broken[r] = append(sum.broken[r], v.broken[r]...)
		}
	}
	return sum
}

func (v *verdict) String() string {
	var b strings.Builder
	for _, what := range slices.Sorted(maps.Keys(v.seen)) {
		fmt.Fprintf(&b, "  %9d %s\n", v.seen[what], what)
	}
	for _, r := range slices.Sorted(maps.Keys(v.applied)) {
		fmt.Fprintf(&b, "  %9d checks, %d broken: %s\n", v.applied[r], len(v.broken[r]), r)
		for _, breach := range v.broken[r][:min(3, len(v.broken[r]))] {
			fmt.Fprintf(&b, "            %s\n", breach)
		}
	}
	return b.String()
}

// judge holds a record against every rule, and returns the replies in it too.
func judge(w *world, entries []entry) (v *verdict, replies []reply) {
	v = newVerdict()
	streams := map[int64]*stream{}
	for _, e := range entries {
		var data answer
		switch {
		case e.Command != nil:
			v.seen["commands"]++
			if e.Failure != "" {
				v.seen["commands that failed"]++
			}
			if e.Command[0] == "fault" && !slices.Contains([]string{"restart", "resume", "heal", "snapshot"}, e.Command[1]) {
				v.seen["faults"]++
			}
		case e.Guest:
			v.judgeGuest(w, &e)
		case e.Failure != "":
			v.seen["requests that failed"]++
		case !strings.Contains(e.Path, "?"):
			v.judgeList(w, &e)
		case json.Unmarshal(e.Body, &data) != nil:
			v.hold(fitsQuery, false, &e, "a body that is no answer")
		case e.Stream == 0:
			v.seen[strings.TrimSpace("answers "+e.Form)]++
			if e.Form == asProof {
				v.hold(proofsHold, e.Unverified == "", &e, e.Unverified)
			}
			replies = append(replies, reply{data, parseQuery(e.Path), e, interval{e.Sent, e.Got}})
		default:
			if streams[e.Stream] == nil {
				streams[e.Stream] = newStream(data)
			}
			s := streams[e.Stream]
			sum := &s.sum
			v.noteLate(w, s, &e, data)
			v.hold(streamsAddUp, sum.apply(e.Event, data), &e, "an entry that did not stand is gone")
			if e.Event == "label" {
				v.seen["labels of streams"]++
				replies = append(replies, reply{sum.clone(), parseQuery(e.Path), e, interval{sum.Asked.Add(1 - w.slack()), e.Got}})
				for _, p := range sum.Subregions {
					if p.Label != unavailable {
						s.vouched[p.Subregion] = replies[len(replies)-1]
					}
				}
			}
		}
	}
	for i := range replies {
		v.judgeReply(w, &replies[i])
	}
	for _, id := range slices.Sorted(maps.Keys(streams)) {
		v.judgeLate(w, streams[id])
	}
	v.judgePast(w, replies)
	v.judgeAlarms(w, entries)
	v.judgeEnd(w, replies)
	v.judgeCopies(w, entries)
	return v, replies
}

type action struct{ What, Subject, Comment string }

type nodeStatus struct {
	Subregion, Copies, Inquiries int
	// OriginalsFrom shows whether a drill has got as far as deleting originals.
	OriginalsFrom time.Time `json:"originals_from"`
}

// judgeGuest holds a request with the guest's token. Drills revoke it while every control process that runs can be reached.
func (v *verdict) judgeGuest(w *world, e *entry) {
	if e.Failure == "" {
		v.seen["replies to the guest"]++
	}
	if w.mustKnow(w.tokenAdded, e) && e.Got.Before(w.tokenRevoking.from) {
		v.hold(tokensKept, !strings.HasPrefix(e.Failure, "401"), e, e.Failure)
	}
	if e.Sent.After(w.tokenRevoking.to) {
		v.hold(tokensEnd, e.Failure != "", e, "a reply")
	}
}

// judgeList judges the operator log or the status.
func (v *verdict) judgeList(w *world, e *entry) {
	var list struct {
		Actions     []action
		Unreachable []int
		Nodes       []nodeStatus
	}
	v.hold(fitsQuery, json.Unmarshal(e.Body, &list) == nil, e, "a body that is no list")
	if slices.ContainsFunc(list.Nodes, func(n nodeStatus) bool { return n.OriginalsFrom.After(w.started().Add(w.Period)) }) {
		v.seen["seconds with sealed history"]++
	}
	if e.Path != "/v1/actions" || len(list.Unreachable) > 0 {
		return
	}
	for note, at := range w.notes {
		if w.mustKnow(at, e) {
			v.hold(notesKept, slices.ContainsFunc(list.Actions, func(a action) bool { return a.Comment == note }), e, note)
		}
	}
	for id, at := range w.withdrawn {
		if e.Sent.After(at) {
			v.hold(theftUndone, slices.ContainsFunc(list.Actions, func(a action) bool { return a.What == "withdraw" && strings.HasSuffix(a.Subject, fmt.Sprint(id)) }), e, id)
		}
	}
}

// judgeEnd keeps a system from passing by answering nothing. Every drill ends with all repaired.
func (v *verdict) judgeEnd(w *world, replies []reply) {
	long := 10 * time.Minute
	if w.expiredAt(w.end).After(w.end.Add(-long)) {
		long = 2 * time.Minute
	}
	for s := range w.Sensors {
		v.hold(recovers, slices.ContainsFunc(replies, func(r reply) bool {
			p := r.part(s)
			return w.end.Sub(r.during.from) < spreadsIn && r.last >= long && p != nil && p.Label != unavailable
		}), &entry{Got: w.end}, s)
	}
}

// judgeCopies demands that a status of the last moments has each log on all its holders,
// but for a captured primary, which may disown what it signed.
func (v *verdict) judgeCopies(w *world, entries []entry) {
	most := map[int]int{}
	for _, e := range entries {
		var status struct{ Nodes []nodeStatus }
		if e.Path == "/v1/status" && w.end.Sub(e.Sent) < spreadsIn && json.Unmarshal(e.Body, &status) == nil {
			for _, n := range status.Nodes {
				most[n.Subregion] = max(most[n.Subregion], n.Copies)
			}
		}
	}
	for s, copies := range most {
		v.hold(copiesMade, copies == 3 || copies == 2 && w.captured[fmt.Sprint("storage ", s)], &entry{Got: w.end}, fmt.Sprint(copies, " of subregion ", s))
	}
}
