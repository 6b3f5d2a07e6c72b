package webhook

import (
	"cmp"
	"reflect"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/codec"
)

// Recent is how long after it has closed an alarm is still in a View.
const Recent = time.Hour

// View is how a shard's alarms stand. Nothing that it points to may change.
type View struct {
	// Now is the network's time.
	Now api.Time
	// Alarms has those that are open, or closed within Recent.
	Alarms []*api.Alarm
	// Find returns any other alarm, or nil if there is none. It is nil while the process may lack some.
	Find func(id string) *api.Alarm
	// Foreign reports whether an id is another shard's. It is set if Find is.
	Foreign func(id string) bool
	// Era is that of the network's last restore, or 0, and EraBegan is when that was.
	Era      int
	EraBegan api.Time
	// Began is when this process began its record of words, or 0 if nothing that it said can be missing there.
	Began api.Time
}

// outbox decides what one desk is told, and when. It reads no clock.
type outbox struct {
	origin Origin
	record Record
	// hold is how long an alarm must have stayed the same before it is told. The other replica then has the same records.
	hold time.Duration

	words   map[string]*word
	waiting map[string]*waiting
	pace    pace
	turns   turns
	// era and present are those of the last look, and date its Now.
	era     int
	present audience
	date    api.Time
	looked  time.Time
}

// waiting is an alarm of which the receiver lacks something.
type waiting struct {
	alarm   *api.Alarm
	changes []change
	// since is when it began to wait, and settles is when it has stayed the same for long enough.
	since, settles time.Time
	// letGo is set once it need not wait for a call.
	letGo bool
	retry retry
}

func newOutbox(origin Origin, record Record, hold time.Duration) (*outbox, error) {
	words, err := readWords(record)
	return &outbox{origin: origin, record: record, hold: hold, words: words, waiting: map[string]*waiting{}}, err
}

// look works out what the receiver lacks. It takes those alarms that the desk wants, and follows any that it has had to its end.
func (o *outbox) look(now time.Time, v *View, to string, wants func(*api.Alarm) bool) {
	o.era, o.present, o.date, o.looked = v.Era, audience{to, v.Began}, v.Now, now
	before := o.waiting
	o.waiting = map[string]*waiting{}
	inView := make(map[string]bool, len(v.Alarms))
	for _, a := range v.Alarms {
		inView[a.ID] = true
		if o.words[a.ID] == nil && wants(a) && (a.Closed == nil || *a.Closed >= v.EraBegan) {
			o.note(a, v.Now)
		}
		if o.words[a.ID] != nil {
			o.compare(now, a, before[a.ID])
		}
	}
	for id, w := range o.words {
		switch {
		case inView[id] || v.Find == nil:
		// Release 0.6.0 told of an alarm from every shard that it touched. Only the shard of its id knows whether it has ended.
		case v.Foreign(id), w.ended() && v.Now.UTC().Sub(w.At.UTC()) > Recent:
			delete(o.words, id)
			o.record.SetWord(id, nil)
		case w.ended(): // it may yet come back, and must then have a new id
		default:
			o.compare(now, cmp.Or(v.Find(id), withdrawn(*w.heard())), before[id])
		}
	}
	o.call(now)
}

// note begins an alarm's word. One that has only just closed counts as seen open: it may have come and gone between two looks.
func (o *outbox) note(a *api.Alarm, date api.Time) {
	const justNow = 30 * time.Second
	w := new(word)
	w.Notice.Alarm = *a
	w.heard().History, w.heard().Acknowledgements = nil, nil
	if a.Closed != nil && date.UTC().Sub(a.Closed.UTC()) < justNow {
		w.heard().Closed = nil
	}
	o.words[a.ID] = w
	o.keep(w)
}

func (o *outbox) keep(w *word) { o.record.SetWord(w.heard().ID, codec.Encode(w)) }

// compare has an alarm wait if it differs from its word. An alarm that never settles is told after twice the hold.
func (o *outbox) compare(now time.Time, a *api.Alarm, was *waiting) {
	changes := o.words[a.ID].changes(a, o.present)
	switch {
	case len(changes) == 0:
		return
	case was == nil:
		was = &waiting{since: now, settles: now.Add(o.hold)}
	case now.Before(was.since.Add(o.hold)) && !reflect.DeepEqual(a, was.alarm):
		was.settles = now.Add(o.hold)
	}
	was.alarm, was.changes = a, changes
	o.waiting[a.ID] = was
}

// call lets go of what is not paced. If a danger among that asks, or the pace allows it, all the rest goes along.
func (o *outbox) call(now time.Time) {
	all := o.pace.open(now, o.date)
	calls := func(w *waiting) bool { return !w.letGo && w.alarm.Kind == api.Danger && w.changes[0].asks() }
	isPaced := func(w *waiting) bool { return paced(&w.changes[0], w.alarm, o.words[w.alarm.ID]) }
	for _, w := range o.waiting {
		all = all || calls(w) && !isPaced(w)
	}
	for _, w := range o.waiting {
		if all && calls(w) {
			o.pace.called = now
		}
		w.letGo = w.letGo || all || !isPaced(w)
	}
}

// attempt is one post.
type attempt struct {
	notice  *api.Notice
	change  change
	urgency urgency
	began   time.Time
	present audience
	// before is the word as it was before the attempt.
	before word
}

// next returns the attempt to make now, or nil. Its outcome must be given to done.
func (o *outbox) next(now time.Time) *attempt {
	var first *waiting
	var most urgency
	for _, w := range o.waiting {
		u := urgencyOf(&w.changes[0], w.alarm)
		if !w.letGo || now.Before(w.settles) || now.Before(w.retry.at) || !o.turns.allow(now, w.alarm.ID, u) {
			continue
		}
		if first == nil || cmp.Or(u.compare(most), first.since.Compare(w.since), o.among(first, w)) > 0 {
			first, most = w, u
		}
	}
	if first == nil {
		return nil
	}
	w := o.words[first.alarm.ID]
	at := &attempt{change: first.changes[0], urgency: most, began: now, present: o.present, before: *w}
	if first.retry.passes(now) {
		at.change = first.changes[len(first.changes)-1]
	}
	// The process can stop before it hears the reply, so the word says first that the receiver may have it.
	at.notice, w.TriedBody = o.origin.notice(&at.change, first.alarm, w, o.present, o.era)
	w.Tried, w.At = at.notice.ID, 0
	o.keep(w)
	o.turns.begin(at)
	return at
}

// among orders alarms that are equally urgent and began to wait together. Replicas take them from opposite
// ends, so that a slow receiver has had each once before it is sent any repeat.
func (o *outbox) among(a, b *waiting) int {
	if o.origin.Rank%2 == 1 {
		a, b = b, a
	}
	return cmp.Compare(a.alarm.ID, b.alarm.ID)
}

// done takes the reply to an attempt.
func (o *outbox) done(now time.Time, at *attempt, r reply) {
	id := at.notice.Alarm.ID
	w, waits := o.words[id], o.waiting[id]
	o.turns.end(now, at, r)
	w.At = o.date + api.Time(now.Sub(o.looked).Milliseconds()) + 1
	switch {
	case r.outcome == Delivered:
		o.take(w, at)
	case r.turnedAway:
		*w = at.before
	}
	o.keep(w)
	if waits == nil {
		return
	}
	if r.outcome != Delivered {
		waits.retry.after(now, r)
		return
	}
	// What has waited for the receiver to come back now goes in order of urgency.
	for _, other := range o.waiting {
		other.retry.hasten()
	}
	waits.changes, waits.retry = w.changes(waits.alarm, o.present), retry{}
	if len(waits.changes) == 0 {
		delete(o.waiting, id)
	} else if paced(&waits.changes[0], waits.alarm, w) {
		waits.letGo = false
	}
}

func (o *outbox) take(w *word, at *attempt) {
	w.Notice.Alarm, w.Of, w.Tried, w.TriedBody, w.Merged = at.change.heard, at.notice.ID, "", "", false
	w.Gravest = max(w.Gravest, gravityOf(w.heard()))
	w.To, w.Began = at.present.to, cmp.Or(at.present.began, w.Began)
}

// standing reports whether the receiver is owed the end of some alarm.
func (o *outbox) standing() bool {
	for _, w := range o.words {
		if !w.ended() {
			return true
		}
	}
	return false
}
