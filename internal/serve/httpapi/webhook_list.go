package httpapi

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm/webhook"
	"example.com/levee/internal/platform/bell"
	"example.com/levee/internal/proto/message"
)

// An alarm may have been announced by a disk, a process or a whole network that is now gone, and nobody else has
// its id to close it by. So after such a loss each receiver is given all of this shard's alarms that are open.

// listSettle is how long the shard's replicas must have been in touch before a list is made. It then has every
// alarm that one of them announced before that time.
const listSettle = 10 * time.Second

// postLists posts one to each desk for each loss, until ctx ends.
func (s *Server) postLists(ctx context.Context) {
	started := time.Now()
	for inTouchSince := started; ; {
		select {
		case <-ctx.Done():
			return
		case <-bell.Next(askReplicaEvery):
		}
		if !s.webhook.Active() || !s.replicasInTouch() {
			inTouchSince = time.Now()
			continue
		}
		record, losses := s.Node.Deliveries(), s.losses(started)
		if losses == "" || time.Since(inTouchSince) < listSettle {
			continue
		}
		for _, desk := range s.desks() {
			name := "list" + losses + desk.Key
			if desk.URL == "" || record.Delivered(name) {
				continue
			}
			// Each attempt has a new list, since an old one could undo what the receiver has heard meanwhile.
			if list, whole := s.openAlarms(desk); whole && s.webhook.PostList(ctx, desk, s.listNotice(list)) {
				record.SetDelivered(name)
			}
		}
		inTouchSince = time.Now()
	}
}

func (s *Server) replicasInTouch() bool {
	return !slices.ContainsFunc(s.controlStates(), func(c api.Control) bool {
		return c.State != api.ControlUp && slices.Contains(s.Plan.ReplicasOf(s.shard), c.Control)
	})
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
		if s.Plan.Serves(i) != s.shard {
			continue
		}
		if generation := state.Generation(message.ControlAddr(i).Process()); generation > 0 {
			text += fmt.Sprint("/rekeyed ", i, generation)
		}
		if !s.Plan.HasControl(i) {
			text += fmt.Sprint("/removed ", i, s.Plan.Edition())
		}
	}
	return text
}

// openAlarms also reports whether the process has all of the shard's records.
func (s *Server) openAlarms(of webhook.Desk) (_ *api.OpenAlarms, whole bool) {
	list := &api.OpenAlarms{AsOf: s.Now().Add(-listSettle).Stamp(), IDs: []string{}}
	whole = s.Node.Ready() && len(s.Node.RecordsInDoubt(slices.Collect(s.Plan.Owned(s.Index).All))) == 0
	for _, l := range s.Node.Alarms().Open() {
		if a := l.Alarm(); of.Wants(a) {
			list.IDs = append(list.IDs, a.ID)
		}
	}
	return list, whole
}

// listNotice makes a list the closing of an alarm that never opened, which is harmless to a receiver that knows no lists.
func (s *Server) listNotice(list *api.OpenAlarms) *api.Notice {
	among := "alarms"
	if s.Plan.Shards() > 1 {
		among = fmt.Sprint("alarms of shard ", s.shard)
	}
	open := fmt.Sprintf("No %s are open.", among)
	if len(list.IDs) > 0 {
		open = fmt.Sprintf("These %s are open: %s.", among, strings.Join(list.IDs, ", "))
	}
	a := api.Alarm{
		ID: fmt.Sprintf("list-%d-%d", s.Index, int64(list.AsOf)), Kind: api.ControlDown, Opened: list.AsOf, Raised: list.AsOf, Closed: &list.AsOf,
		Processes: []string{message.ControlAddr(s.Index).String()}, Subregions: []int{}, Affected: []int{}, Suspects: []string{}, Proven: []string{}, Acknowledgements: []api.Action{},
		Reason: fmt.Sprintf("A control process has been replaced, or the network restored. %s Any other that was last raised before %v is closed.", open, list.AsOf),
	}
	n := &api.Notice{ID: s.Plan.ID() + "/" + a.ID, Network: s.Plan.ID(), Shard: s.shard, Event: api.Closed, Text: "Levee: " + a.Reason, Alarm: a}
	if s.Plan.Shards() > 1 { // a receiver that knows only open_alarms would close the other shards' alarms
		n.OpenInShard = list
	} else {
		n.OpenAlarms = list
	}
	return n
}
