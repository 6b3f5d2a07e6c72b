package paging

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
	"example.com/levee/internal/serve/peer"
)

// An alarm may have been announced by a disk, a process or a whole network that is now gone, and nobody else has
// its id to close it by. So after such a loss each receiver is given all of this shard's alarms that are open.

// ListSettle is how long the shard's replicas must have been in touch before a list is made. It then has every
// alarm that one of them announced before that time.
const ListSettle = 10 * time.Second

// PostLists posts one to each desk for each loss, until ctx ends.
func (p *Pager) PostLists(ctx context.Context) {
	started := time.Now()
	for inTouchSince := started; ; {
		select {
		case <-ctx.Done():
			return
		case <-bell.Next(peer.AskReplicaEvery):
		}
		if !p.Active() || !p.replicasInTouch() {
			inTouchSince = time.Now()
			continue
		}
		record, losses := p.o.Node.Deliveries(), p.Losses(started)
		if losses == "" || time.Since(inTouchSince) < ListSettle {
			continue
		}
		for _, desk := range p.Desks() {
			name := "list" + losses + desk.Key
			if desk.URL == "" || record.Delivered(name) {
				continue
			}
			// Each attempt has a new list, since an old one could undo what the receiver has heard meanwhile.
			if list, whole := p.OpenAlarms(desk); whole && p.PostList(ctx, desk, p.listNotice(list)) {
				record.SetDelivered(name)
			}
		}
		inTouchSince = time.Now()
	}
}

func (p *Pager) replicasInTouch() bool {
	return !slices.ContainsFunc(p.o.Controls(), func(c api.Control) bool {
		return c.State != api.ControlUp && slices.Contains(p.o.Plan.ReplicasOf(p.shard), c.Control)
	})
}

// Losses returns a text that is new after each event that may have lost what the receiver was told, and is empty before the first.
func (p *Pager) Losses(started time.Time) (text string) {
	state := p.o.Node.Revisions.State()
	if began := p.o.Node.Deliveries().Began(time.Since(started)); began.Sub(p.o.Plan.Start) > ListSettle {
		text += fmt.Sprint("/disk ", int64(began))
	}
	if state.Era != 0 {
		text += fmt.Sprint("/era ", state.Era)
	}
	for i := range p.o.Plan.Controls() {
		if p.o.Plan.Serves(i) != p.shard {
			continue
		}
		if generation := state.Generation(message.ControlAddr(i).Process()); generation > 0 {
			text += fmt.Sprint("/rekeyed ", i, generation)
		}
		if !p.o.Plan.HasControl(i) {
			text += fmt.Sprint("/removed ", i, p.o.Plan.Edition())
		}
	}
	return text
}

// OpenAlarms also reports whether the process has all of the shard's records.
func (p *Pager) OpenAlarms(of webhook.Desk) (_ *api.OpenAlarms, whole bool) {
	list := &api.OpenAlarms{AsOf: p.o.Now().Add(-ListSettle).Stamp(), IDs: []string{}}
	whole = p.o.Node.Ready() && len(p.o.Node.RecordsInDoubt(slices.Collect(p.o.Plan.Owned(p.o.Index).All))) == 0
	for _, l := range p.o.Node.Alarms().Open() {
		if a := l.Alarm(); of.Wants(a) {
			list.IDs = append(list.IDs, a.ID)
		}
	}
	return list, whole
}

// listNotice makes a list the closing of an alarm that never opened, which is harmless to a receiver that knows no lists.
func (p *Pager) listNotice(list *api.OpenAlarms) *api.Notice {
	among := "alarms"
	if p.o.Plan.Shards() > 1 {
		among = fmt.Sprint("alarms of shard ", p.shard)
	}
	open := fmt.Sprintf("No %s are open.", among)
	if len(list.IDs) > 0 {
		open = fmt.Sprintf("These %s are open: %s.", among, strings.Join(list.IDs, ", "))
	}
	a := api.Alarm{
		ID: fmt.Sprintf("list-%d-%d", p.o.Index, int64(list.AsOf)), Kind: api.ControlDown, Opened: list.AsOf, Raised: list.AsOf, Closed: &list.AsOf,
		Processes: []string{message.ControlAddr(p.o.Index).String()}, Subregions: []int{}, Affected: []int{}, Suspects: []string{}, Proven: []string{}, Acknowledgements: []api.Action{},
		Reason: fmt.Sprintf("A control process has been replaced, or the network restored. %s Any other that was last raised before %v is closed.", open, list.AsOf),
	}
	n := &api.Notice{ID: p.o.Plan.ID() + "/" + a.ID, Network: p.o.Plan.ID(), Shard: p.shard, Event: api.Closed, Text: "Levee: " + a.Reason, Alarm: a}
	if p.o.Plan.Shards() > 1 { // a receiver that knows only open_alarms would close the other shards' alarms
		n.OpenInShard = list
	} else {
		n.OpenAlarms = list
	}
	return n
}
