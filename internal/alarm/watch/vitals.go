package watch

import (
	"fmt"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/alarm/watched"
	"example.com/levee/internal/platform/lazy"
	"example.com/levee/internal/proto/message"
)

// plainVersion keeps a captured node's text out of terminals and metric labels.
var plainVersion = lazy.Regexp(`^[\w.+()-]{1,64}$`)

// TakeVitals notes those of this process, or of a storage node that it answers for.
func (w *Watcher) TakeVitals(from message.Addr, v api.Vitals) {
	if !plainVersion().MatchString(v.Version) {
		v.Version = "unknown"
	}
	if from == message.ControlAddr(w.index) || from.Role == message.Storage && w.layout.Owned.Contains(from.Index) {
		w.vitals[from] = v
		if from.Role == message.Storage {
			w.forgetEarlierStart(w.layout.Subregion(from.Index))
		}
	}
}

// forgetEarlierStart keeps a cleared disk trouble from standing for one that a node has after a restart, which may be new.
func (w *Watcher) forgetEarlierStart(sub *watched.Subregion) {
	if state, node := w.states.of(sub), sub.Primary(); state.restartsAtVitals != node.Restarts() {
		state.restartsAtVitals = node.Restarts()
		sub.Alarms.Forget(api.Disk, node.Addr().String()+" ")
	}
}

// frozenAfter is how long this process's disk may take over one sync. Writes wait in memory meanwhile, so nothing else shows it.
const frozenAfter = 30 * time.Second

// stalledBeats is after how many heartbeats clients are told. That is before an action gives up waiting for the disk.
const stalledBeats = 3

// DiskStalled reports whether one sync of this process's disk has taken some seconds. It needs no lock.
func (w *Watcher) DiskStalled() bool { return w.diskStalled.Load() }

// WatchDisks must be called once a heartbeat.
func (w *Watcher) WatchDisks() {
	if ticket := w.office.AwaitedSync(); ticket == 0 || ticket != w.awaitedSync {
		w.awaitedSync, w.awaitedBeats = ticket, 0
	} else {
		w.awaitedBeats++
	}
	w.diskStalled.Store(w.awaitedBeats >= stalledBeats)
	w.watchDisk(w.layout.Keeper(), message.ControlAddr(w.index))
	for _, sub := range w.layout.OwnedSubregions() {
		if node := sub.Primary(); !node.Down() {
			w.watchDisk(sub, node.Addr())
		}
	}
}

// mostDamages is how many damaged stores of one process ask for attention, so that a node cannot make causes without end.
const mostDamages = 8

// watchDisk puts no figure in a reason, so that a node cannot fill the office log by varying one.
func (w *Watcher) watchDisk(keeper *watched.Subregion, who message.Addr) {
	v, known := w.vitals[who]
	if !known || !w.process.Ready() {
		return
	}
	watchAt := func(level int, cause string, raised, over bool, reason string) {
		f := alarm.Finding{Kind: api.Disk, Cause: fmt.Sprint(who, " ", cause), Reason: fmt.Sprintf(reason, who), Extent: alarm.Extent{Level: level}}
		if who.Role == message.Control {
			f.Process = who.String()
		}
		switch {
		case raised:
			w.office.Raise(keeper, f)
		case over && w.steadied(keeper.Alarms, f):
			w.office.End(keeper, f.Kind, f.Cause)
		}
	}
	watch := func(cause string, raised, over bool, reason string) { watchAt(0, cause, raised, over, reason) }
	// Compactions make free space swing, so the alarm ends only well above where it began.
	watch("space", v.DiskLow(), v.DiskFree > v.DiskReserve()*5/4,
		"The disk of %s is nearly full, and the process stops when it is: free some space.")
	if v.DamagedStores > 1 { // each is graver, and so news, whatever operators have said of the last
		watchAt(min(v.DamagedStores, mostDamages)-1, "damage", true, false,
			"Another damaged store of %s was set aside and is rebuilt from the other copies: replace its disk, then remove its data.damaged folders.")
	} else {
		watch("damage", v.DamagedStores > 0, v.DamagedStores <= 0,
			"A damaged store of %s was set aside and is rebuilt from the other copies: check its disk, then remove its data.damaged folder.")
	}
	watch("salvage", v.SalvageFile, !v.SalvageFile,
		"At the upgrade, %s had readings of a lost network that were in no log: give its machine's storage-N.salvage to `levee import`, then remove that file.")
	if who.Role == message.Control {
		frozen := w.awaitedBeats >= int(frozenAfter/watched.Heartbeat)
		watch("frozen", frozen, !frozen, "The disk of %s has stopped taking writes, so the process can confirm no action, and will stop answering: check that disk.")
	}
}

// A trouble that has ended once within relapseMemory next stands for at least relapseHold, and
// twice as long for each further time. So a node whose vitals flap gets about two records an hour.
const relapseMemory, relapseHold, longestRelapseHold = 24 * time.Hour, 15 * time.Second, time.Hour

// steadied reports whether a trouble has stood long enough to end. It goes by the log, so restarts and other replicas change nothing.
func (w *Watcher) steadied(log *alarm.Log, f alarm.Finding) bool {
	open := log.Standing(f.Kind, f.Cause)
	if open == nil {
		return true
	}
	now, hold := w.clock.Date(), time.Duration(0)
	for _, e := range log.Events() {
		if e.Step == alarm.End && e.Kind == f.Kind && e.Cause == f.Cause && now.Sub(e.At).Abs() < relapseMemory {
			hold = min(max(2*hold, relapseHold), longestRelapseHold)
		}
	}
	return now.Sub(open.LastRaise(f.Cause).At).Abs() >= hold
}

// Vitals returns the last that was noted of a process.
func (w *Watcher) Vitals(who message.Addr) (v api.Vitals, known bool) {
	v, known = w.vitals[who]
	return v, known
}

// WatchCertificate takes the level and reason of the alarm about a certificate that this process has one use for. Level 0 ends it.
func (w *Watcher) WatchCertificate(use string, f alarm.Finding) {
	f.Kind, f.Process = api.Certificate, message.ControlAddr(w.index).String()
	switch f.Cause = f.Process + " " + use; {
	case !w.process.Ready():
	case f.Level > 0:
		w.office.Raise(w.layout.Keeper(), f)
	default:
		w.office.End(w.layout.Keeper(), f.Kind, f.Cause)
	}
}
