package webhook

import (
	"cmp"
	"context"
	"crypto/x509"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"example.com/levee/api"
)

// lookEvery is how often the alarms are read. Looks fall on its multiples, so that replicas look together.
const lookEvery = 500 * time.Millisecond

// Desk is one receiver.
type Desk struct {
	// Key tells it from any other desk that there has ever been. District is its name, or "" for the network's.
	Key, District string
	// URL is "" while nothing is to be posted.
	URL string
	// Secret is in the form "whsec_BASE64".
	Secret string
	// Wants reports whether an alarm is this desk's.
	Wants  func(*api.Alarm) bool
	Record Record
}

// Options is what a Sender needs.
type Options struct {
	Origin
	// Desks returns the present ones. A desk that is no longer among them still hears how its alarms end.
	Desks func() []Desk
	// View returns how the alarms stand. It is called only while some desk has a URL.
	View func() View
	// Hold is how long a record may take to reach the other replica.
	Hold time.Duration
	// Now is the best guess at the true time, for signatures. It may be nil.
	Now func() time.Time
	// NowInDoubt reports whether the machine's own clock should be tried before that guess. It may be nil.
	NowInDoubt func() bool
	// Count is told of each attempt.
	Count func(Outcome)
	Log   *slog.Logger
}

// Sender tells every desk of one shard's alarms. A desk that is slow or failing holds back no other.
type Sender struct {
	options Options
	// transport takes the place of the network in tests.
	transport http.RoundTripper

	mu sync.Mutex
	// lines is by Desk.Key. Only Run changes it.
	lines map[string]*line
}

// New checks the desks' addresses and records. It sends nothing until Run.
func New(o Options) (*Sender, error) {
	for _, d := range o.Desks() {
		if d.URL == "" {
			continue
		}
		if err := CheckURL(d.URL); err != nil {
			return nil, err
		}
		if _, err := readWords(d.Record); err != nil {
			return nil, err
		}
	}
	return &Sender{options: o, lines: map[string]*line{}}, nil
}

// Run delivers until ctx ends.
func (s *Sender) Run(ctx context.Context) {
	for ; ctx.Err() == nil; sleep(ctx, time.Until(time.Now().Truncate(lookEvery).Add(lookEvery))) {
		s.connect(ctx)
		if lines := s.present(); len(lines) > 0 {
			v := s.options.View()
			for _, l := range lines {
				l.look(&v)
			}
		}
	}
	for _, l := range s.present() {
		l.close()
	}
}

// connect gives each desk that has a URL a line to it.
func (s *Sender) connect(ctx context.Context) {
	s.mu.Lock()
	former := maps.Clone(s.lines)
	s.mu.Unlock()
	lines := map[string]*line{}
	for _, d := range s.options.Desks() {
		l := former[d.Key]
		delete(former, d.Key)
		if l != nil && l.poster.url != d.URL {
			l.close()
			l = nil
		}
		var err error
		if l == nil && d.URL != "" {
			if l, err = s.newLine(ctx, d); err != nil {
				s.options.Log.Error("nothing is posted to a webhook", "district", d.District, "error", err)
			}
		}
		if l != nil {
			lines[d.Key] = l
		}
	}
	for key, l := range former {
		l.mu.Lock()
		owed := l.outbox.standing()
		l.mu.Unlock()
		if owed {
			lines[key] = l
		} else {
			l.close()
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lines = lines
}

// present returns the lines in the order of their keys, which has the network's first.
func (s *Sender) present() (lines []*line) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, key := range slices.Sorted(maps.Keys(s.lines)) {
		lines = append(lines, s.lines[key])
	}
	return lines
}

// Active reports whether there is a URL to post to.
func (s *Sender) Active() bool {
	return slices.ContainsFunc(s.options.Desks(), func(d Desk) bool { return d.URL != "" })
}

// State returns how deliveries are going, over all the desks.
func (s *Sender) State() (all api.Webhook) {
	for _, l := range s.present() {
		state := l.state()
		all = api.Webhook{Waiting: all.Waiting + state.Waiting, Refused: all.Refused + state.Refused, Failure: cmp.Or(all.Failure, state.Failure)}
	}
	return all
}

// Idle reports whether every desk has had all that the last look found.
func (s *Sender) Idle() bool { return s.State().Waiting == 0 }

// Certificate returns the one that a desk's receiver last showed, or nil if there is no https receiver. Until it has shown one, nothing is known.
func (s *Sender) Certificate(d Desk) (_ *x509.Certificate, known bool) {
	l := s.lineTo(d)
	if l == nil {
		return nil, d.URL == ""
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.receiver.certificate, l.receiver.known
}

func (s *Sender) lineTo(d Desk) *line {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.lines[d.Key]
}

// PostList makes one attempt at a list of a desk's open alarms, and reports whether it was taken.
// After an objection, or a reply that asks for a pause, it returns only when the next attempt is due.
func (s *Sender) PostList(ctx context.Context, d Desk, n *api.Notice) (taken bool) {
	l := s.lineTo(d)
	if l == nil {
		return false
	}
	r := l.poster.post(ctx, n)
	l.mu.Lock()
	l.attempted("list", r) // each attempt has a new id
	l.mu.Unlock()
	if r.outcome == Refused {
		r.pause = objectionPatience
	}
	sleep(ctx, r.pause)
	return r.outcome == Delivered
}
