package stream

import (
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/resume"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/serve/export"
)

func TestReadersOfOneLabelShareWhatTheyMissed(t *testing.T) {
	t.Parallel()
	h, fs := newHost()
	h.known.Readings = []api.Reading{{Time: h.plan.Start.Add(3 * time.Minute).Stamp()}}
	idAt := func(age time.Duration) resume.ID {
		start := h.plan.Start.Stamp() - 1
		return resume.ID{Position: resume.Position{At: h.plan.Start.Add(age).Stamp(), End: subregions}, Reader: resume.Reader{Stream: 1, Origin: start, Floor: start}}
	}
	f, o := newIdleFeed(fs, standing(0, 3)), &Opening{from: h.now.Stamp(), missed: map[string][]owed{}}
	first, second := idAt(2*time.Minute), idAt(2*time.Minute)
	second.Origin, second.Floor = second.Origin+5000, second.Floor+9000
	share := o.missedBy(f.feed, first)[0]
	if <-share.found; len(share.pieces) == 0 || o.missedBy(f.feed, second)[0] != share || o.missedBy(f.feed, idAt(time.Minute))[0] == share {
		t.Errorf("it searched %d times, and found %d pieces", len(o.missed), len(share.pieces))
	}
}

func TestALabelKeepsTheOldIDUntilAllThatWasMissedIsSentOrNamed(t *testing.T) {
	t.Parallel()
	came := resume.ID{Position: resume.Position{At: 5}}
	share := &missedShare{found: make(chan struct{}), pieces: [][]byte{nil}, span: &api.Missed{Subregions: []int{1}, From: 1, To: 2}}
	p := place{plan: planFromTheEpoch(), came: &came, owed: []owed{{missedShare: share}}, idEnd: "reader\n\n"}
	shared := &feedLabel{Labeling: new(api.Labeling), position: "new."}
	label := func() string {
		if err := p.writeOwed(nil, nil); err != nil {
			t.Fatal(err)
		}
		return p.textOf(shared)
	}
	again := came
	again.Tries++
	if text := label(); !strings.HasSuffix(text, `"resuming":true}`+"\nid: "+again.String()+"\n\n") {
		t.Errorf("during the search: %s", text)
	}
	close(share.found) // too late to be written
	if text := label(); !strings.Contains(text, `"missed":{"subregions":[1]`) || !strings.HasSuffix(text, "}}\nid: new.reader\n\n") {
		t.Errorf("afterwards: %s", text)
	}
}

func planFromTheEpoch() *roster.Plan {
	return must(roster.NewPlan(roster.DefaultConfig(roster.Time(time.Millisecond), 2)))
}

// textOf returns what a reader is sent of a label.
func (p *place) textOf(l *feedLabel) (text string) {
	err := p.sendLabel(l, func(more []byte) error {
		text += string(more)
		return nil
	})
	return must(text, err)
}

func TestAStaleLabelIsLeftOutAndTheNextSaysWhatThatMissed(t *testing.T) {
	t.Parallel()
	p, missed := place{plan: planFromTheEpoch(), idEnd: "reader\n\n"}, &api.Missed{Subregions: []int{1}, From: 1, To: 2}
	label := func(l *api.Labeling, life time.Duration) *feedLabel {
		return &feedLabel{Labeling: l, text: must(export.Event(nil, api.Event{Label: l})), stale: time.Now().Add(life)}
	}
	if text := p.textOf(label(&api.Labeling{Missed: missed}, -time.Millisecond)); text != "" {
		t.Errorf("a stale label is sent: %s", text)
	}
	for _, tells := range []bool{true, false} {
		if text := p.textOf(label(new(api.Labeling), time.Hour)); !strings.HasPrefix(text, "event: label") || strings.Contains(text, `"missed":{"subregions":[1]`) != tells {
			t.Errorf("a fresh one is sent as %s", text)
		}
	}
}
