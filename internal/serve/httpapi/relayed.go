package httpapi

import (
	"context"
	"errors"
	"iter"
	"slices"
	"sync"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/alarm/oplog"
	"example.com/levee/internal/gateway/mirror"
	"example.com/levee/internal/serve/admit"
)

// records is the alarms and the operator log of every shard, kept up to date by their changes.
type records struct {
	alarms  *alarm.Index
	actions *oplog.Log
	// mirrors has one for each other shard.
	mirrors map[int]*shardMirror
	// ownIndexed counts the process's own entries that alarms has had, and ownRead those that actions has.
	ownMu               sync.Mutex
	ownIndexed, ownRead int
}

type shardMirror struct {
	*mirror.Mirror
	// catchingUp has room for the one caller who reads on through a long history.
	catchingUp chan struct{}
}

func (s *Server) newRecords() *records {
	r := &records{alarms: alarm.NewIndex(), actions: oplog.New(), mirrors: map[int]*shardMirror{}}
	for shard := range s.Plan.Shards() {
		if shard != s.shard {
			r.mirrors[shard] = &shardMirror{Mirror: mirror.New(shard, s.Plan.ReplicasOf(shard), r.actions, s.Node.Relayed(shard)), catchingUp: make(chan struct{}, 1)}
		}
	}
	return r
}

// alarmIndex returns the alarms, with all that the process has read or been given.
func (s *Server) alarmIndex() *alarm.Index {
	logs := []iter.Seq2[int, []alarm.Episode]{s.ownNews}
	for _, m := range s.records.mirrors {
		logs = append(logs, m.Episodes)
	}
	s.records.alarms.Update(logs...)
	return s.records.alarms
}

// ownNews yields the episodes of the owned subregions that have had events. Only the index calls it, under its lock.
func (s *Server) ownNews(yield func(int, []alarm.Episode) bool) {
	entries, _ := s.Node.Entries()
	done := map[int]bool{}
	for _, e := range entries[s.records.ownIndexed:] {
		if e.Event != nil && !done[e.Subregion] {
			done[e.Subregion] = yield(e.Subregion, s.Node.EpisodesOf(e.Subregion))
		}
	}
	s.records.ownIndexed = len(entries)
}

// operatorLog is alarmIndex for actions.
func (s *Server) operatorLog() *oplog.Log {
	r := s.records
	r.ownMu.Lock()
	defer r.ownMu.Unlock()
	for entries, _ := s.Node.Entries(); r.ownRead < len(entries); r.ownRead++ {
		if a := entries[r.ownRead].Action; a != nil {
			r.actions.Add(s.shard, a)
		}
	}
	return r.actions
}

// pendingActions returns those that any shard has as pending. It must be called after they are selected, since others may add to the log until then.
func (s *Server) pendingActions() []api.Action {
	_, pending := s.Node.Entries()
	for _, m := range s.records.mirrors {
		pending = append(pending, m.Pending()...)
	}
	return pending
}

type recordCall = shardCall[mirror.Cursors, mirror.News]

// shardNews is for those who ask again and again. shardRecords is for a list, which goes to another replica if this one may lack something.
var (
	shardNews = recordCall{"news", func(s *Server, _ *call, had mirror.Cursors) (mirror.News, error) {
		return s.newsAfter(had, s.Node), nil
	}}
	shardRecords = recordCall{"records", func(s *Server, c *call, had mirror.Cursors) (mirror.News, error) {
		news := s.newsAfter(had, s.lookFor(c.Context()))
		if len(news.Doubted) > 0 {
			c.markDoubtful(api.MayLackRecords)
		}
		return news, nil
	}}
)

// doubter is a control.Look, or the node itself where evidence from before the request will do.
type doubter interface {
	RecordsInDoubt(subregions []int) []int
	SureOfActionsSince() api.Time
}

func (s *Server) newsAfter(had mirror.Cursors, by doubter) mirror.News {
	news := mirror.News{Control: s.Index, Life: s.life}
	news.Doubted, news.SureSince = s.ownDoubts(by)
	entries, pending := s.Node.Entries()
	news.Pending = pending
	news.Fill(entries, had)
	return news
}

// ownDoubts returns the owned subregions of which the process may lack records, and the News.SureSince. It must be called before those are read.
// It gives replicas that have just been linked a moment to compare theirs.
func (s *Server) ownDoubts(by doubter) (_ []int, sureSince api.Time) {
	const moment, poll = 500 * time.Millisecond, 10 * time.Millisecond
	if !s.Node.Ready() { // it has yet to judge the backlog, whatever records it has
		return slices.Collect(s.Plan.Owned(s.Index).All), 0
	}
	for waited := time.Duration(0); ; waited += poll {
		doubted := by.RecordsInDoubt(slices.Collect(s.Plan.Owned(s.Index).All))
		if len(doubted) == 0 {
			return nil, 0
		} else if waited >= moment || !s.Node.Meeting() {
			return doubted, by.SureOfActionsSince()
		}
		time.Sleep(poll)
	}
}

func (s *Server) presentDoubts() []int {
	return s.Node.RecordsInDoubt(slices.Collect(s.Plan.Owned(s.Index).All))
}

// collectRecords is collectFrom for every shard. It is for what is saved or signed, which must have the notes of any distance.
func (s *Server) collectRecords(ctx context.Context, who admit.Client) (unreachable []int) {
	return s.collectFrom(ctx, who, s.allShards(), 0)
}

// shardDoubts is what one shard may lack: see mirror.News.
type shardDoubts struct {
	subregions []int
	sureSince  api.Time
}

// collectFrom asks some shards, which are ascending, for their news. It returns the subregions of those that did not
// answer, or may lack some records. A caller that needs only the actions after a date gives that.
func (s *Server) collectFrom(ctx context.Context, who admit.Client, shards []int, after api.Time) (unreachable []int) {
	all := s.subregionsOf(shards...)
	doubts, err := together(ctx, s, &s.lists.records, who, all, func(c *call) []shardDoubts { return s.askForRecords(c.Context(), c.client, shards) })
	if err != nil {
		return all
	}
	for i, d := range doubts {
		if shards[i] == s.shard {
			d.subregions, d.sureSince = s.ownDoubts(s.lookFor(ctx))
		}
		if d.sureSince == 0 || after < d.sureSince {
			unreachable = append(unreachable, d.subregions...)
		}
	}
	return unreachable
}

// askForRecords returns the doubts of each of some shards, but for this process's own.
func (s *Server) askForRecords(ctx context.Context, who admit.Client, shards []int) []shardDoubts {
	lacking := make([]shardDoubts, len(shards))
	var asking sync.WaitGroup
	for i, shard := range shards {
		if shard == s.shard {
			continue
		}
		asking.Go(func() {
			if news, err := s.readShard(ctx, shardRecords, who, shard); err != nil {
				lacking[i].subregions = s.subregionsOf(shard)
			} else {
				lacking[i] = shardDoubts{among(s.subregionsOf(shard), news.Doubted), news.SureSince}
				s.readOtherReplicas(ctx, who, shard, &news)
			}
		})
	}
	asking.Wait()
	return lacking
}

func (s *Server) readShard(ctx context.Context, op recordCall, who admit.Client, shard int) (mirror.News, error) {
	return s.records.mirrors[shard].read(s.peers.patience, func(had mirror.Cursors) (mirror.News, error) {
		return op.remote(ctx, s.peers, who, shard, s.peers.patience, had)
	})
}

// readOtherReplicas asks what has become of the records that the sender of some news lacks. If a replica does not say, its own stand.
func (s *Server) readOtherReplicas(ctx context.Context, who admit.Client, shard int, news *mirror.News) {
	m := s.records.mirrors[shard]
	for _, other := range m.Beyond(news) {
		// One that is cut off from storage is not ready, but still answers.
		if state := s.peers.states.all()[other].State; state == api.ControlUp || state == api.ControlNotReady {
			ctx, cancel := context.WithTimeout(ctx, s.Plan.Deadline)
			_, _ = m.read(s.Plan.Deadline, func(had mirror.Cursors) (news mirror.News, err error) {
				err = s.peers.askProcess(ctx, other, shardNews.path(who), had, &news)
				return news, err
			})
			cancel()
		}
	}
}

var errLongHistory = errors.New("the shard's history is still being read")

// read asks until the mirror has all that the one who answers has, or patience has run out.
func (m *shardMirror) read(patience time.Duration, ask func(mirror.Cursors) (mirror.News, error)) (news mirror.News, err error) {
	giveUp := time.Now().Add(patience)
	done := func() bool {
		had, asked := m.Ask()
		news, err = ask(had)
		return err != nil || m.Take(&news, asked)
	}
	if done() {
		return news, err
	}
	select {
	case m.catchingUp <- struct{}{}:
		defer func() { <-m.catchingUp }()
	case <-time.After(time.Until(giveUp)):
	}
	for time.Now().Before(giveUp) {
		if done() {
			return news, err
		}
	}
	return news, errLongHistory
}

// followRecords keeps up with a shard's records until ctx ends, so that no request has much to read or to group.
func (s *Server) followRecords(ctx context.Context, shard int) {
	for who := (admit.Client{Name: "alarms", Duty: true}); ; {
		if shard == s.shard {
			if s.Node.Ready() {
				s.alarmIndex()
				s.operatorLog()
			}
		} else if news, err := s.readShard(ctx, shardNews, who, shard); err == nil {
			s.readOtherReplicas(ctx, who, shard, &news)
		} else if errors.Is(err, errLongHistory) {
			continue
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(askReplicaEvery):
		}
	}
}

// among returns those of some subregions that are also in others, which are ascending.
func among(some, others []int) []int {
	return slices.DeleteFunc(slices.Clone(some), func(n int) bool {
		_, found := slices.BinarySearch(others, n)
		return !found
	})
}
