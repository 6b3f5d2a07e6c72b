package httpapi

import (
	"context"
	"hash/maphash"
	"net/http"
	"slices"
	"strconv"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/gateway/bulletin"
	"example.com/levee/internal/proto/message"
)

// In a wide network, the processes of a site leave to one of them what they would all do alike. Nobody
// elects that hub, and nothing depends on their agreeing on it: any process does the work for whoever asks.

const (
	// With fewer than wideFrom shards, a process watches most of the others anyway.
	wideFrom     = 4
	bulletinPath = shardPrefix + "bulletin"
	// recordsHeader, in a reply to /readyz, changes with the process's alarms and actions.
	recordsHeader = "Levee-Records"
)

// hub returns the first process of this one's site that is up, unless that is this one.
func (s *Server) hub() (index int, found bool) {
	for shard := 0; shard < s.shard && s.Plan.Shards() >= wideFrom; shard++ {
		if index = s.Plan.ReplicasOf(shard)[s.Plan.Rank(s.Index)%s.Plan.Replicas]; s.peers.states.isUp(index) {
			return index, true
		}
	}
	return 0, false
}

// markOf takes the headers of a reply to /readyz, if that was no refusal.
func markOf(c api.Control, ready http.Header) bulletin.Mark {
	if c.State == api.ControlIsDown {
		return bulletin.Mark{Down: true}
	}
	return bulletin.Mark{
		State:   string(c.State) + "/" + c.Reason + "/" + ready.Get(startHeader) + "/" + ready.Get(troublesHeader) + "/" + ready.Get(refilledHeader),
		Records: ready.Get(recordsHeader),
	}
}

var recordsSeed = maphash.MakeSeed()

// recordsMark is a hash, since anybody may read it.
func (s *Server) recordsMark() string {
	entries, pending := s.Node.Entries()
	return strconv.FormatUint(maphash.Comparable(recordsSeed, [...]int{len(entries), len(pending)}), 36)
}

func (s *Server) postBulletin(c *call) error {
	var had uint64
	if err := c.readJSON(1<<10, &had); err != nil {
		return err
	}
	board := s.peers.states.board
	if own := (http.Header{}); s.describeReadiness(own) == nil {
		board.See(s.Index, markOf(api.Control{State: api.ControlUp}, own), time.Now())
	}
	return c.writeJSON(http.StatusOK, board.Post(had, time.Now()))
}

// followBulletin keeps reading the hub's, until ctx ends.
func (s *Server) followBulletin(ctx context.Context) {
	for board := s.peers.states.board; s.Plan.Shards() >= wideFrom; {
		board.Read(s.fetchBulletin(ctx, board.Edition()))
		s.alarmed.Store(new(s.alarmedControls()))
		board.Review()
		select {
		case <-ctx.Done():
			return
		case <-time.After(bulletin.Every):
		}
	}
}

// fetchBulletin returns the zero one if there is no hub, or it does not answer.
func (s *Server) fetchBulletin(ctx context.Context, had uint64) (news bulletin.Bulletin) {
	ctx, cancel := context.WithTimeout(ctx, min(s.peers.patience, 3*bulletin.Every/2))
	defer cancel()
	if hub, found := s.hub(); !found || s.peers.askProcess(ctx, hub, bulletinPath, had, &news) != nil {
		return bulletin.Bulletin{}
	}
	return news
}

// alarmedControls returns the names of the processes that have an open alarm in this shard.
func (s *Server) alarmedControls() (names []string) {
	for _, l := range s.records.alarms.Open() {
		for i := range l.Incident {
			if e := &l.Incident[i]; e.Kind == api.ControlDown && e.Open() && s.Plan.ShardOf(e.Subregion) == s.shard {
				for _, f := range e.Standing {
					names = append(names, f.Process)
				}
			}
		}
	}
	return names
}

// restFromAsking waits while the bulletin shows that a process is as it was, unless this one is to open or close its
// alarm. A cut between just these two shows in no bulletin, so it still asks one such process a second, and any whose shard has failed a call.
func (s *Server) restFromAsking(ctx context.Context, index int, answers bool, askedAt time.Time) {
	ctx, cancel := context.WithDeadline(ctx, s.nextTurnOf(index))
	defer cancel()
	states, shard, name := s.peers.states, s.Plan.Serves(index), message.ControlAddr(index).String()
	states.board.Rest(ctx, func() bool {
		switch alarmed := s.alarmed.Load(); {
		case alarmed == nil, !states.board.Agrees(index), states.board.IsHub(time.Now()), states.failedSince(shard, askedAt):
			return false
		case answers:
			return states.watches(index) && !slices.Contains(*alarmed, name)
		default:
			return !s.unwatchedUpTo(shard)
		}
	})
}

// nextTurnOf returns when this process next asks another anyway. In each second, every process is asked by one.
func (s *Server) nextTurnOf(index int) time.Time {
	round, now := time.Duration(s.Plan.Controls())*bulletin.Every, time.Now()
	return now.Add(round - (time.Duration(now.UnixNano())+time.Duration(index+s.Index)*bulletin.Every)%round)
}

// postedMarks returns those of a shard's replicas, or nil if they cannot show a change of its records.
func (s *Server) postedMarks(shard int) (marks []bulletin.Mark) {
	for _, index := range s.Plan.ReplicasOf(shard) {
		marks = append(marks, s.peers.states.board.Posted(index))
	}
	if slices.Contains(marks, bulletin.Mark{}) {
		return nil
	}
	hasRecords, runs := func(m bulletin.Mark) bool { return m.Records != "" }, func(m bulletin.Mark) bool { return !m.Down }
	if slices.ContainsFunc(marks, runs) && !slices.ContainsFunc(marks, hasRecords) {
		return nil
	}
	return marks
}
