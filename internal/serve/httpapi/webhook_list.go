package httpapi

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/bell"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/serve/admit"
)

// An alarm may have been announced by a disk, a process or a whole network that is now gone, and nobody
// else has its id to close it by. So after such a loss the receiver is given all the alarms that are open.

// listSettle is how long all control processes must have been in touch before a list is made. It then has every
// alarm that one of them announced before that time.
const listSettle = 10 * time.Second

// postLists posts one for each loss, until ctx ends.
func (s *Server) postLists(ctx context.Context) {
	started := time.Now()
	for inTouchSince := started; ; {
		select {
		case <-ctx.Done():
			return
		case <-bell.Next(askReplicaEvery):
		}
		if !s.webhook.Active() || slices.ContainsFunc(s.controlStates(), func(c api.Control) bool { return c.State != api.ControlUp }) {
			inTouchSince = time.Now()
			continue
		}
		record, losses := s.Node.Deliveries(), s.losses(started)
		if losses == "" || record.Delivered("list"+losses) || time.Since(inTouchSince) < listSettle {
			continue
		}
		// Each attempt has a new list, since an old one could undo what the receiver has heard meanwhile.
		if list, whole := s.openAlarms(ctx); whole && s.webhook.PostList(ctx, s.listNotice(list)) {
			record.SetDelivered("list" + losses)
		}
		inTouchSince = time.Now()
	}
}

// losses returns a text that is new after each event that may have lost what the receiver was told, and is empty before the first.
func (s *Server) losses(started time.Time) (text string) {
	state := s.Node.Revisions.State()
	if began := s.Node.Deliveries().Began(time.Since(started)); began.Sub(s.Plan.Start) > listSettle {
		text += fmt.Sprint("/disk ", int64(began))
	}
	if state.Era != 0 {
		text += fmt.Sprint("/era ", state.Era)
	}
	for i := range s.Plan.Controls() {
		if generation := state.Generation(message.ControlAddr(i).Process()); generation > 0 {
			text += fmt.Sprint("/rekeyed ", i, generation)
		}
		if !s.Plan.HasControl(i) {
			text += fmt.Sprint("/removed ", i, s.Plan.Edition())
		}
	}
	return text
}

// openAlarms also reports whether every subregion's records are in it.
func (s *Server) openAlarms(ctx context.Context) (_ *api.OpenAlarms, whole bool) {
	list := &api.OpenAlarms{AsOf: s.Now().Add(-listSettle).Stamp(), IDs: []string{}}
	unreachable := s.collectRecords(ctx, admit.Client{Name: "webhook", Duty: true})
	for _, l := range s.alarmIndex().Open() {
		list.IDs = slices.AppendSeq(list.IDs, l.Incident.IDs)
	}
	return list, len(unreachable) == 0
}

// listNotice makes a list the closing of an alarm that never opened, which is harmless to a receiver that knows no lists.
func (s *Server) listNotice(list *api.OpenAlarms) *api.Notice {
	open := "No alarm is open."
	if len(list.IDs) > 0 {
		open = "These alarms are open: " + strings.Join(list.IDs, ", ") + "."
	}
	a := api.Alarm{
		ID: fmt.Sprintf("list-%d-%d", s.Index, int64(list.AsOf)), Kind: api.ControlDown, Opened: list.AsOf, Raised: list.AsOf, Closed: &list.AsOf,
		Processes: []string{message.ControlAddr(s.Index).String()}, Subregions: []int{}, Affected: []int{}, Suspects: []string{}, Proven: []string{}, Acknowledgements: []api.Action{},
		Reason: fmt.Sprintf("A control process has been replaced, or the network restored. %s Any other that was last raised before %v is closed.", open, list.AsOf),
	}
	return &api.Notice{ID: s.Plan.ID() + "/" + a.ID, Network: s.Plan.ID(), Event: api.Closed, Text: "Levee: " + a.Reason, Alarm: a, OpenAlarms: list}
}
