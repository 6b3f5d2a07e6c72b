// Package mirror keeps a copy of another shard's alarms and actions, from only their changes.
//
// A shard's replicas copy each other's records, but in a partition each has some that the other lacks. A mirror
// remembers what each gave, and shows the union: changing replicas then hides nothing. It keeps
// the alarms on disk too, since they must outlast their shard even if nobody asked for them while it lived.
package mirror

import (
	"crypto/sha256"
	"maps"
	"slices"
	"sync"

	"github.com/fxamacker/cbor/v2"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/alarm/oplog"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/shard/office"
)

// Notes is a mirror's disk. Note 0 takes the place of all the earlier ones.
type Notes interface {
	Keep(number int, note []byte)
	Each(visit func(note []byte))
}

// note is events that a process was the first to give. It is a stored format.
type note struct {
	Control int
	Records []cbor.RawMessage
}

// Mirror is safe for concurrent use.
type Mirror struct {
	shard   int
	actions *oplog.Log
	notes   Notes

	mu             sync.Mutex
	replies, noted int
	sources        []*source
	records        map[[sha256.Size]byte]*record
	alarms         map[int]*alarm.Log
}

// source is one start of a replica. What was recalled from the disk has life 0.
type source struct {
	control int
	life    uint64
	// first is the number of its first reply. It has given so many entries, of which so many differ.
	first, given, distinct int
	// pending has the place among its entries of each action that it has yet to show as confirmed.
	pending map[*record]int
}

type record struct {
	office.Entry
	sources []*source
}

// New returns the mirror of a shard, with what its present replicas gave before this start. It keeps the shard's actions in a log.
func New(shard int, replicas []int, actions *oplog.Log, notes Notes) *Mirror {
	m := &Mirror{shard: shard, actions: actions, notes: notes, records: map[[sha256.Size]byte]*record{}, alarms: map[int]*alarm.Log{}}
	notes.Each(func(blob []byte) {
		var n struct {
			Control int
			Records []office.Entry
		}
		if m.noted++; codec.DecodeOwn(blob, &n) == nil && slices.Contains(replicas, n.Control) {
			from := m.source(n.Control, 0)
			for _, e := range n.Records { // an earlier release encoded them otherwise
				m.add(from, sha256.Sum256(encode(e)), e)
			}
		}
	})
	return m
}

func (m *Mirror) source(control int, life uint64) *source {
	i := slices.IndexFunc(m.sources, func(s *source) bool { return s.control == control && s.life == life })
	if i < 0 {
		i, m.sources = len(m.sources), append(m.sources, &source{control: control, life: life, first: m.replies, pending: map[*record]int{}})
	}
	return m.sources[i]
}

// add takes an entry by its hash. Only one that the mirror lacks need be given too. It returns nil if the source had given it before.
func (m *Mirror) add(from *source, hash [sha256.Size]byte, e office.Entry) *record {
	r := m.records[hash]
	if r == nil {
		r = &record{Entry: e}
		if m.records[hash] = r; r.Event != nil {
			m.addEvent(r)
		} else {
			m.actions.Add(m.shard, r.Action)
		}
	}
	if slices.Contains(r.sources, from) {
		return nil
	}
	r.sources = append(r.sources, from)
	from.distinct++
	return r
}

func (m *Mirror) addEvent(r *record) {
	if m.alarms[r.Subregion] == nil {
		m.alarms[r.Subregion] = alarm.NewLog(r.Subregion)
	}
	r.Event = m.alarms[r.Subregion].Add(*r.Event)
}

// Ask must be called before a request is sent. The reply goes to Take with asked.
func (m *Mirror) Ask() (had Cursors, asked int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	had = Cursors{}
	for _, s := range m.sources {
		had[s.life] = s.given
	}
	return had, m.replies
}

// Take adds a reply, and reports whether the mirror now has all that its sender had.
//
// A later start of a process replaces its earlier ones: if it has lost a record, nobody could ever close or undo that.
// This waits until the process has read all that it can. Lives are random and replies can overtake
// each other, so another start counts as earlier only if it had already answered when this request was sent.
func (m *Mirror) Take(news *News, asked int) (whole bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.replies++
	from := m.source(news.Control, news.Life)
	if news.From > from.given {
		return false // it was replaced meanwhile
	}
	m.addNews(from, news)
	maps.DeleteFunc(from.pending, func(r *record, place int) bool {
		return place < news.From+len(news.Entries) && !slices.Contains(news.Pending, *r.Action)
	})
	if whole = !news.More && from.given >= news.From+len(news.Entries); whole && len(news.Doubted) == 0 {
		m.drop(func(s *source) bool { return s.control == from.control && s != from && s.first <= asked })
	}
	return whole
}

func (m *Mirror) addNews(from *source, news *News) {
	fresh := note{Control: from.control}
	for ; from.given < news.From+len(news.Entries); from.given++ {
		blob := news.Entries[from.given-news.From]
		hash, e := sha256.Sum256(blob), office.Entry{}
		if m.records[hash] == nil && (codec.DecodeOwn(blob, &e) != nil || (e.Event == nil) == (e.Action == nil)) {
			break // and the mirror stays behind
		}
		switch r := m.add(from, hash, e); {
		case r == nil:
		case r.Event != nil && len(r.sources) == 1:
			fresh.Records = append(fresh.Records, blob)
		case r.Action != nil && slices.Contains(news.Pending, *r.Action):
			from.pending[r] = from.given
		}
	}
	if len(fresh.Records) > 0 {
		m.keep(fresh)
	}
}

func (m *Mirror) keep(n note) {
	m.notes.Keep(m.noted, codec.Encode(n))
	m.noted++
}

// drop forgets some sources, and the records that no other has given.
func (m *Mirror) drop(gone func(*source) bool) {
	if !slices.ContainsFunc(m.sources, gone) {
		return
	}
	m.sources = slices.DeleteFunc(m.sources, gone)
	shortened := map[int]bool{}
	for hash, r := range m.records {
		if r.sources = slices.DeleteFunc(r.sources, gone); len(r.sources) > 0 {
			continue
		}
		if delete(m.records, hash); r.Event != nil {
			shortened[r.Subregion], m.alarms[r.Subregion] = true, alarm.NewLog(r.Subregion)
		} else {
			m.actions.Remove(m.shard, r.Action)
		}
	}
	if len(shortened) > 0 {
		m.rewrite(shortened)
	}
}

// rewrite fills some emptied logs, and replaces the notes.
func (m *Mirror) rewrite(emptied map[int]bool) {
	byControl := map[int][]cbor.RawMessage{}
	for _, r := range m.records {
		if r.Event == nil {
			continue
		}
		if emptied[r.Subregion] {
			m.addEvent(r)
		}
		byControl[r.sources[0].control] = append(byControl[r.sources[0].control], encode(r.Entry))
	}
	if m.noted = 0; len(byControl) == 0 {
		m.keep(note{Control: m.sources[0].control})
	}
	for control, records := range byControl {
		m.keep(note{control, records})
	}
}

// Beyond returns the other processes that may have given a record which the sender of some news has not.
func (m *Mirror) Beyond(news *News) (controls []int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, s := range m.sources {
		if s.life == news.Life && s.distinct == len(m.records) {
			return nil
		} else if s.control != news.Control && !slices.Contains(controls, s.control) {
			controls = append(controls, s.control)
		}
	}
	return controls
}

// Pending returns the actions that no replica has shown as confirmed.
func (m *Mirror) Pending() (actions []api.Action) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, s := range m.sources {
		for r := range s.pending {
			if !slices.ContainsFunc(r.sources, func(o *source) bool { _, pending := o.pending[r]; return !pending }) {
				actions = append(actions, *r.Action)
			}
		}
	}
	return actions
}

// Episodes yields each subregion's.
func (m *Mirror) Episodes(yield func(int, []alarm.Episode) bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for s, log := range m.alarms {
		if !yield(s, log.Episodes()) {
			return
		}
	}
}
