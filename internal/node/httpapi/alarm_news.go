package httpapi

import (
	"context"
	"slices"
	"time"

	"example.com/levee/internal/node/alarm"
	"example.com/levee/internal/node/httpapi/admit"
	"example.com/levee/internal/proto/codec"
)

// A shard's alarms must outlast it, even if nobody asked this process for them
// while it lived. So each process keeps up with every other shard's events, on its disk too.

// alarmCursor marks how far a caller has read another process's alarm events: a count for each
// subregion. The counts are valid only for the start of that process that Life names.
type alarmCursor struct {
	Life   uint64
	Counts []int
}

// alarmNews is the events past a cursor, and the next cursor's counts.
type alarmNews struct {
	List   recordList[alarm.PlacedEvent]
	Counts []int
}

var shardAlarmNews = shardCall[alarmCursor, alarmNews]{"alarm-news", func(s *Server, _ *call, known alarmCursor) (alarmNews, error) {
	if known.Life != s.life {
		known.Counts = nil
	}
	doubted := s.ownDoubts()
	events, counts := s.Node.AlarmEventsAfter(known.Counts)
	return alarmNews{recordList[alarm.PlacedEvent]{Control: s.Index, Life: s.life, Records: events, Doubted: doubted}, counts}, nil
}}

// recallAlarms takes back what followAlarms stored before the process last stopped.
func (s *Server) recallAlarms() {
	for shard := range s.Plan.Shards() {
		s.Node.Relayed(shard).Each(func(note []byte) {
			var list recordList[alarm.PlacedEvent]
			// The processes may have been numbered otherwise then, or removed since.
			if codec.DecodeOwn(note, &list) == nil && slices.Contains(s.Plan.ReplicasOf(shard), list.Control) {
				s.relayedAlarms.take(list)
			}
		})
	}
}

// followAlarms remembers another shard's alarm events as they come, until ctx ends.
func (s *Server) followAlarms(ctx context.Context, shard int) {
	var known alarmCursor
	notes := 0
	for {
		asked := s.relayedAlarms.ask()
		news, err := shardAlarmNews.remote(ctx, s.peers, admit.Client{Name: "alarms", Duty: true}, shard, s.peers.patience, known)
		if err == nil {
			if news.List.Life != known.Life {
				notes = 0
			}
			if notes == 0 || len(news.List.Records) > 0 {
				s.Node.Relayed(shard).Keep(notes, codec.Encode(news.List))
				notes++
			}
			news.List.asked, known = asked, alarmCursor{news.List.Life, news.Counts}
			s.relayedAlarms.take(news.List)
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(askReplicaEvery):
		}
	}
}
