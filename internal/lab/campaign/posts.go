package campaign

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/judge/check"
	"example.com/levee/internal/ledger/instrument"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/world/scenario"
)

// The rules about instruments.
const (
	PostsAreShown     check.Rule = "an instrument's part that is not unavailable has every post that was confirmed before it was asked for"
	PostsAreAccounted check.Rule = "an instrument's part has only what was posted, a gap for each other slot, and the label that follows"
	PostsSurvive      check.Rule = "recovery: every replica answers with every confirmed post"
	PostsArePacked    check.Rule = "recovery: posts are packed"
)

// PostCounts says what a run has checked of instruments.
type PostCounts struct {
	// Confirmed counts the posts, and Excused those of them that faults beyond the promises may have destroyed.
	Confirmed int `json:"confirmed"`
	Excused   int `json:"excused"`
	// Answers counts those that were not unavailable, and Doubted the others.
	Answers int `json:"answers"`
	Doubted int `json:"doubted"`
}

func (c *PostCounts) add(o PostCounts) {
	c.Confirmed, c.Excused, c.Answers, c.Doubted = c.Confirmed+o.Confirmed, c.Excused+o.Excused, c.Answers+o.Answers, c.Doubted+o.Doubted
}

const (
	// Each subregion has a logger, whose file of the last days is posted a row at a time, so that minutes bring hundreds of posts.
	loggedDays = 3
	// mostPosts spreads them over a long run.
	mostPosts, postPace = 3000, 250 * time.Millisecond
)

// logger is one subregion's instrument, with what has been posted for it.
type logger struct {
	api.Instrument
	posts []*post
	// slots counts those that have been posted or left out.
	slots int
}

// post is one reading, which is sent until it is confirmed.
type post struct {
	instrument.Reading
	sent, confirmed api.Time
	// stored says that a storage node had it when it was first confirmed.
	stored bool
}

// omission is a confirmed post that an answer lacked. Whether the faults excuse that is known only at the end.
type omission struct {
	of      *logger
	post    *post
	control int
	asked   api.Time
	rule    check.Rule
}

// postings are a run's instruments.
type postings struct {
	random    *rand.Rand
	loggers   []*logger
	omissions []omission
	declared  bool
}

// beginPosts has loggers post and ask all through the storm.
func (t *trial) beginPosts(sc *scenario.Scenario) {
	p := &postings{random: rand.New(rand.NewPCG(sc.Seed, 0x706f737473))}
	t.postings = p
	var list []api.Instrument
	for s := range sc.Layout.Subregions {
		in := api.Instrument{Name: fmt.Sprint("logger-", s), Quantity: "level", Unit: "m", KM: new(t.Plan.KM(s, 0)), Subregion: s, Above: new(1e6),
			Interval: api.Duration(time.Minute), Delay: new(api.Duration(time.Minute)), From: t.Plan.Start.Add(-loggedDays*24*time.Hour).Stamp() / 1000 * 1000}
		p.loggers, list = append(p.loggers, &logger{Instrument: in}), append(list, in)
	}
	t.Every(max(postPace, endOf(sc)/mostPosts), func() bool {
		p.declared = p.declared || t.DeclareInstruments(list)
		t.postTo(p.loggers[p.random.IntN(len(p.loggers))])
		t.askAbout(p.loggers[p.random.IntN(len(p.loggers))], PostsAreShown, nil)
		return t.Elapsed() < t.When(endOf(sc)-clearBefore)
	})
}

// postTo sends the next reading, together with all that await their confirmation, and now and then one that has had it.
func (t *trial) postTo(l *logger) {
	random, now := t.postings.random, t.Now().Stamp()
	next := &post{sent: now, Reading: instrument.Reading{Second: int64(l.From/1000) + 60*int64(l.slots), Value: float64(len(l.posts)) / 100}}
	switch draw := random.IntN(200); {
	case draw == 0 && l.slots > 0: // a second value
		next.Second -= 60
	case draw == 1: // a hole
		next.Second, l.slots = next.Second+60, l.slots+2
	default:
		l.slots++
	}
	l.posts = append(l.posts, next)
	repeated := l.posts[random.IntN(len(l.posts))]
	sent := slices.DeleteFunc(slices.Clone(l.posts), func(p *post) bool { return p.confirmed != 0 && p != repeated })
	var readings []instrument.Reading
	for _, p := range sent {
		readings = append(readings, p.Reading)
	}
	t.Post(&l.Instrument, readings, func(stored bool) {
		for _, p := range sent {
			if p.confirmed == 0 {
				p.confirmed, p.stored = t.Now().Stamp(), stored
				t.Posts.Confirmed++
			}
		}
		t.askAbout(l, PostsAreShown, nil) // the next replica in turn must have it at once
	})
}

// askAbout holds an answer about all of a logger's slots so far against what had been confirmed. It then tells vouched, if that is set.
func (t *trial) askAbout(l *logger, rule check.Rule, vouched func(control int)) {
	owed := slices.DeleteFunc(slices.Clone(l.posts), func(p *post) bool { return p.confirmed == 0 })
	asked, slots := t.Now().Stamp(), l.slots
	if slots == 0 {
		return
	}
	t.AskInstrument(&l.Instrument, l.From-1, l.From+api.Time(slots-1)*60_000, func(control int, part api.InstrumentPart) {
		t.checkAccount(l, slots, &part)
		if part.Label == api.Unavailable {
			t.Posts.Doubted++
			return
		}
		t.Posts.Answers++
		has := map[api.InstrumentReading]bool{}
		for _, r := range part.Readings {
			has[r] = true
		}
		for _, p := range owed {
			if !has[api.InstrumentReading{Time: p.Time(), Value: p.Value}] {
				t.postings.omissions = append(t.postings.omissions, omission{l, p, control, asked, rule})
			}
		}
		if vouched != nil {
			vouched(control)
		}
	})
}

func (t *trial) checkAccount(l *logger, slots int, part *api.InstrumentPart) {
	filled, missing := map[api.Time]bool{}, 0
	for _, r := range part.Readings {
		// A reading's value is its number among the posts.
		if number := int(r.Value*100 + 0.5); number >= len(l.posts) || l.posts[number].Time() != r.Time || l.posts[number].Value != r.Value {
			t.breach(PostsAreAccounted, "%s has %v, which nobody posted", l.Name, r)
		}
		filled[r.Time] = true
	}
	for _, gap := range part.Gaps {
		for slot := gap.From; slot <= gap.To; slot += 60_000 {
			if missing++; filled[slot] {
				t.breach(PostsAreAccounted, "%s has both a reading and a gap at %v", l.Name, slot)
			}
		}
	}
	label := api.Complete
	switch {
	case part.Label == api.Unavailable && missing == 0:
		return
	case len(filled) < len(part.Readings):
		label = api.Suspect
	case missing > 0:
		label = api.GapsExplained
	}
	if part.Label != label || len(filled)+missing != slots {
		t.breach(PostsAreAccounted, "%s is %s, with %d readings of %d times and %d missing, in %d slots", l.Name, part.Label, len(part.Readings), len(filled), missing, slots)
	}
}

// checkPosts asks every replica about every logger, once the network has recovered, and judges all that answers have lacked.
func (t *trial) checkPosts(ctx context.Context) error {
	if t.postings == nil {
		return nil
	}
	for _, l := range t.postings.loggers {
		vouched := map[int]bool{}
		for try := 0; try < 20 && len(vouched) < t.Plan.Replicas && l.slots > 0; try++ {
			for range t.Views() {
				t.askAbout(l, PostsSurvive, func(control int) { vouched[control] = true })
			}
			if err := t.RunUntil(ctx, t.Elapsed()+250*time.Millisecond); err != nil {
				return err
			}
		}
		if len(vouched) < t.Plan.Replicas && l.slots > 0 {
			t.breach(PostsSurvive, "only controls %v vouch for %s", vouched, l.Name)
		}
		t.checkPacked(l)
	}
	excused := map[*post]bool{}
	for _, o := range t.postings.omissions {
		if excused[o.post] = excused[o.post] || t.mayHaveLost(o.of.Subregion, o.post); !excused[o.post] {
			t.breach(o.rule, "asked at %v, control %d lacked the reading %v of %s, which was confirmed at %v (by storage: %t)", o.asked, o.control, o.post.Value, o.of.Name, o.post.confirmed, o.post.stored)
			delete(excused, o.post)
		}
	}
	t.Posts.Excused = len(excused)
	return nil
}

// mayHaveLost reports whether faults have destroyed both the disks that confirmed a post, by the same measure as for an operator's action.
func (t *trial) mayHaveLost(s int, p *post) bool {
	lostSince := func(control int) bool {
		return slices.ContainsFunc(t.controlLost[control], func(at api.Time) bool { return at >= p.sent })
	}
	replicas := t.Plan.ReplicasOf(t.Plan.ShardOf(s))
	if !slices.ContainsFunc(t.Plan.ProcessesOf(t.Plan.ShardOf(s)), lostSince) {
		return false
	}
	bothLost := !p.stored && !slices.ContainsFunc(replicas, func(c int) bool { return !lostSince(c) })
	return bothLost || !t.Checker().RecordTolerated(s, p.confirmed)
}

// checkPacked looks at the primary's disk, if the run has lasted for long enough.
func (t *trial) checkPacked(l *logger) {
	if t.Plan.SealAfter > time.Minute || len(l.posts) < 100 {
		return
	}
	office, err := signedlog.Open(t.Plan, new(keys.Public), t.Disk(l.Subregion), signedlog.Log{Subregion: l.Subregion, Office: true})
	if err != nil {
		t.breach(RunsOn, "an office log cannot be opened: %v", err)
	} else if horizon, _ := office.Horizon(); len(horizon.Packs) == 0 {
		t.breach(PostsArePacked, "storage %d has deleted none of the %d posts of %s", l.Subregion, len(l.posts), l.Name)
	}
}
