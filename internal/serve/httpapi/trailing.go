package httpapi

import (
	"slices"
	"strings"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/availability"
)

// A process that is ready may still be reading what its replicas have had all along. Its answers then say so.

// unreadHeader, in a reply to /readyz, says that the process has sealed history still to read.
const unreadHeader = "Levee-Unread"

// lacksHistory reports whether an unavailable answer rests on sealed history that this process has not read, and a replica may have.
// A part gives only its first reason, so the window counts too. The reason counts because the history may have come since.
func (s *Server) lacksHistory(a *api.Answer) bool {
	if s.Plan.Replicas == 1 || a.Label != api.Unavailable {
		return false
	}
	unread := s.presentHealth().unread
	return slices.ContainsFunc(a.Subregions, func(p api.Part) bool {
		span, found := unread[p.Subregion]
		return found && a.From < span.Until.Stamp() && span.From.Stamp() <= a.To || s.Plan.ShardOf(p.Subregion) == s.shard && says(p, availability.HistoryUnread)
	})
}

var (
	// aboutWindow are the reasons that every replica gives alike.
	aboutWindow = []availability.Reason{availability.Expired, availability.NoSlot, availability.BeforeStart, availability.BeforeAdded, availability.AfterEnd, availability.AfterBackup}
	// aboutNode are those that all give alike whose own links are sound.
	aboutNode = []availability.Reason{availability.NodeDown, availability.RadioCut, availability.NoBackup, availability.DiskStalled, availability.LogWithheld}
	// aboutReplica are those that say nothing of any other replica.
	aboutReplica = []availability.Reason{availability.HistoryUnread, availability.NearUnread, availability.ClockWrong}
)

// trailsAfterAbsence reports whether a part may be unavailable because the process, having been away, has yet to catch up.
// Every reason counts that is not known to lie elsewhere, so a new one does.
func (s *Server) trailsAfterAbsence(a *api.Answer) bool {
	return s.anyUnavailable(a, func(p api.Part, shard int) bool {
		return shard == s.shard && !says(p, aboutNode...) && !says(p, aboutWindow...) && s.presentHealth().justBack
	})
}

// silentForUnreadLog reports whether a part's silent slots may be in a log that is overdue since a pause or a cut.
func (s *Server) silentForUnreadLog(a *api.Answer) bool {
	return s.Plan.Replicas > 1 && a.Label != api.Complete && slices.ContainsFunc(a.Subregions, func(p api.Part) bool {
		return p.Silent > 0 && slices.Contains(s.presentHealth().unreadNear, p.Subregion)
	})
}

// restsOnOneReplica reports whether a part of any shard is unavailable for a reason of the replica that gave it,
// or by the word of another shard of which a replica is out of reach. That one may answer this process's twin.
func (s *Server) restsOnOneReplica(a *api.Answer) bool {
	unreached := func(replica int) bool { return s.peers.states.allDown([]int{replica}) }
	return s.anyUnavailable(a, func(p api.Part, shard int) bool {
		replicas := s.Plan.ReplicasOf(shard)
		partly := shard != s.shard && slices.ContainsFunc(replicas, unreached) && !s.peers.states.allDown(replicas) // for all, see lacksShard
		return partly && !says(p, aboutWindow...) || says(p, aboutReplica...)
	})
}

// anyUnavailable reports whether an unavailable part meets a condition, in a network that has other replicas to ask.
func (s *Server) anyUnavailable(a *api.Answer, meets func(p api.Part, shard int) bool) bool {
	return s.Plan.Replicas > 1 && a.Label == api.Unavailable && slices.ContainsFunc(a.Subregions, func(p api.Part) bool {
		return p.Label == api.Unavailable && meets(p, s.Plan.ShardOf(p.Subregion))
	})
}

func says(p api.Part, reasons ...availability.Reason) bool {
	return p.Label == api.Unavailable && slices.ContainsFunc(reasons, func(r availability.Reason) bool { return r.SaidBy(p.Reason, p.Subregion) })
}

// outread reports whether an answer lacks history while a ready replica says that it has read all, and reaches the same shards.
// That one cannot be outread or outdone in turn, so a proxy may be sent on to it.
func (s *Server) outread(a *api.Answer) bool {
	if !s.lacksHistory(a) {
		return false
	}
	w := s.peers.states
	unreached := w.unreached(s.Plan)
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.ContainsFunc(s.Plan.ReplicasOf(s.shard), func(replica int) bool {
		return w.states[replica].State == api.ControlUp && w.wellRead[replica] && strings.Join(w.reaches[replica].unreached, ",") == unreached
	})
}
