package control

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/internal/ledger/availability"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/message"
)

func TestALullIsACutToAnswersAtOnceAndToAlarmsOnlyOnceItHasLasted(t *testing.T) {
	r := newRig(t)
	sparse := r.Plan.Copy()
	sparse.Sensors = slices.Repeat([]int{20}, sparse.Subregions())
	_, _, lull := sparse.RadioQuiet(2)
	now := r.steady()
	for i, step := range []struct {
		after     time.Duration
		trouble   message.Trouble
		restarted bool
		judged    availability.Reason
	}{
		{0, message.RadioQuiet, false, availability.Available},
		{lull - time.Second, message.RadioQuiet, false, availability.Available},
		{0, message.Well, false, availability.Available},
		{0, message.RadioQuiet, false, availability.Available},
		{lull - time.Second, message.RadioQuiet, false, availability.Available},
		{time.Second, message.RadioQuiet, false, availability.RadioCut},
		{time.Second, message.RadioQuiet, false, availability.RadioCut},
		{0, message.NoBackup, false, availability.NoBackup},
		{0, message.RadioQuiet, false, availability.RadioCut}, // it may hide the other trouble
		{0, message.Well, false, availability.Available},
		{0, message.RadioQuiet, true, availability.RadioCut},
	} {
		now, r.primary.faltered = now.Add(step.after), false
		r.primary.noteTrouble(sparse, now, step.trouble, !step.restarted)
		shown := step.judged
		if step.trouble == message.RadioQuiet {
			shown = availability.RadioCut
		}
		if got := r.assessor.shownFacts(r.sub).Storage; got != shown || r.assessor.sampled(r.sub) != step.judged || r.primary.faltered != (step.judged != availability.Available) {
			t.Errorf("step %d: it is shown as %v, and judged as %v; faltered: %v", i, got, r.assessor.sampled(r.sub), r.primary.faltered)
		}
		backup := &PendingQuery{node: r.Node, query: query.Query{Subregions: []int{r.sub.index}}, parts: make([]*assessment, 1), awaiting: 1, ready: func() {}}
		r.sub.waiting = []waiter{{query: backup}}
		if r.assessor.settle(r.sub); backup.awaiting != 0 || (backup.Unsure() == nil) != (step.judged == availability.Available) {
			t.Errorf("step %d: a backup is unsure of %v", i, backup.Unsure())
		}
	}
}
