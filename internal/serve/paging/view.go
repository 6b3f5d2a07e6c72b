package paging

import (
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/alarm/webhook"
)

// alarmViews gives the webhook the alarms of this shard. It asks no other process.
type alarmViews struct {
	pager   *Pager
	started time.Time
	// shown has the alarms of the last view, so that only those with news are described again.
	shown map[*alarm.Listed]*api.Alarm
}

// NewViews returns what gives a sender the shard's alarms as they are at each call.
func (p *Pager) NewViews() func() webhook.View {
	return (&alarmViews{pager: p, started: time.Now()}).present
}

func (views *alarmViews) present() webhook.View {
	p := views.pager
	now := p.o.Now()
	if verdict, by := p.o.Node.Clock(now); verdict.Wrong() {
		now = now.Add(-by)
	}
	v := webhook.View{Now: now.Stamp(), Era: int(p.o.Node.Revisions.State().Era)}
	if p.disowned() {
		return v
	}
	if v.Era != 0 {
		_, began := p.o.Node.Eras()
		v.EraBegan = began[0].Stamp()
	}
	ready, index := p.o.Node.Ready(), p.o.Node.Alarms()
	recent, _, _ := index.Select(alarm.Query{Window: api.Window{From: now.Add(-webhook.Recent).Stamp()}}) // it has no cursor
	v.Alarms = views.describe(recent)
	if !ready {
		// Any alarm but an open danger that this start has judged may have closed long ago, in a record that is still unread.
		judged := p.o.Node.Recorded()
		v.Alarms = slices.DeleteFunc(v.Alarms, func(a *api.Alarm) bool {
			return a.Kind != api.Danger || a.Closed != nil || !slices.ContainsFunc(a.Affected, func(n int) bool { return slices.Contains(judged, n) })
		})
		return v
	}
	v.Began = p.o.Node.Deliveries().Began(time.Since(views.started)).Stamp()
	v.Foreign = func(id string) bool {
		subregion, named := api.SubregionOfAlarm(id)
		return named && subregion < p.o.Plan.Subregions() && p.o.Plan.ShardOf(subregion) != p.shard
	}
	v.Find = func(id string) *api.Alarm {
		if found, _, _ := index.Select(alarm.Query{ID: id}); len(found) > 0 && found[0].Alarm().ID == id {
			return found[0].Alarm()
		}
		return nil
	}
	return v
}

func (views *alarmViews) describe(listed []*alarm.Listed) (alarms []*api.Alarm) {
	before := views.shown
	views.shown = make(map[*alarm.Listed]*api.Alarm, len(listed))
	for _, l := range listed {
		a := before[l]
		if a == nil {
			a = new(*l.Alarm())
			views.pager.o.Plan.InForce().Map().Locate(a)
		}
		views.shown[l], alarms = a, append(alarms, a)
	}
	return alarms
}

// disowned reports whether the process has been replaced or removed while it was away. It hears nobody, so
// it cannot read that in the revisions. Its alarms would be in no other's records, and nothing would end them.
func (p *Pager) disowned() bool { return p.refused.Load() && p.o.Node.Alone() }
