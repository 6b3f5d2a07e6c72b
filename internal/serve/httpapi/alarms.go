package httpapi

import (
	"fmt"
	"math"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/ledger/query"
)

func (s *Server) alarms(c *call) error {
	if c.URL.Query().Has("by") {
		return s.briefAlarms(c)
	}
	onMap, err := c.takeGeoJSON()
	if err != nil {
		return err
	}
	scope, id, err := s.listScope(c, "id")
	if err != nil {
		return err
	}
	found, end, err := s.findAlarms(c, scope, id)
	if err != nil {
		return err
	}
	if onMap {
		return s.drawAlarms(c, found, end)
	}
	return writeList(c, "alarms", found, s.showAlarm, end)
}

// alarmsIn returns all of a window's, for a call that copies them.
func (s *Server) alarmsIn(c *call, subregions []int, window api.Window) (*api.Alarms, error) {
	found, end, err := s.findAlarms(c, listScope{subregions: subregions, window: window}, "")
	if err != nil {
		return nil, err
	}
	if err := c.permit.Keep(int64(len(found)) * recordBytes); err != nil {
		return nil, err
	}
	list := &api.Alarms{Coverage: end.Coverage}
	defer c.permit.Rest()
	if err := c.permit.Work(c.Context()); err != nil {
		return nil, err
	}
	for _, entry := range found {
		list.Alarms = append(list.Alarms, *s.showAlarm(entry))
	}
	return list, nil
}

// alarmsAround returns the alarms that a report needs: those that are open, and those that may bear on its window.
func (s *Server) alarmsAround(c *call, subregions []int, window api.Window) (*api.Alarms, error) {
	const peakLead = 2 * time.Hour // more than a peak can come before its alarm
	list, err := s.alarmsIn(c, subregions, api.Window{From: window.From})
	if err != nil {
		return nil, err
	}
	window.To += api.Time(peakLead.Milliseconds())
	list.Alarms = slices.DeleteFunc(list.Alarms, func(a api.Alarm) bool { return a.Closed != nil && !window.Sees(&a) })
	return list, nil
}

// alarmEntry is an alarm in a list. One of the process's own shard is described only when it is shown.
type alarmEntry struct {
	alarm.Standing
	// Alarm is left out of a reply to a process that has it.
	Alarm *api.Alarm `json:",omitempty"`
	own   *alarm.Listed
	// givenBy is the life of the process that a remembered entry came from.
	givenBy uint64
}

func (e alarmEntry) standing() alarm.Standing { return e.Standing }

func (e alarmEntry) described() *api.Alarm {
	if e.own != nil {
		return e.own.Alarm()
	}
	return e.Alarm
}

// showAlarm returns a copy that has its place on the map.
func (s *Server) showAlarm(e alarmEntry) *api.Alarm {
	shown := *e.described()
	s.Plan.InForce().Map().Locate(&shown)
	return &shown
}

// alarmsQuery asks a shard for a page of its alarms. The asker has the open ones as they were at Had.
type alarmsQuery struct {
	// Subregions is nil for all of the shard's.
	Subregions []int
	From, To   int64
	ID         string
	Page       *api.Page
	Had        indexStamp
}

// indexStamp names one state of one process's alarms.
type indexStamp struct {
	Life uint64
	Turn int
}

// alarmsPage is a shard's reply. It is no older than its Stamp.
type alarmsPage struct {
	recordDoubts
	Stamp   indexStamp
	Entries []alarmEntry
	More    *api.More
}

// shardAlarms is for a list, which waits for a word from the other replicas. shardOpenAlarms is for those who ask again and again.
var (
	shardAlarms = shardCall[alarmsQuery, alarmsPage]{"records", func(s *Server, c *call, q alarmsQuery) (alarmsPage, error) {
		return s.alarmsToSend(s.doubtsFor(c), q)
	}}
	shardOpenAlarms = shardCall[alarmsQuery, alarmsPage]{"news", func(s *Server, _ *call, q alarmsQuery) (alarmsPage, error) {
		return s.alarmsToSend(s.polledDoubts(), q)
	}}
)

func (s *Server) ownAlarms(doubts recordDoubts, q alarmsQuery) (alarmsPage, error) {
	index := s.Node.Alarms()
	page := alarmsPage{recordDoubts: doubts, Stamp: indexStamp{s.life, index.Turn()}}
	found, more, err := index.Select(alarm.Query{Subregions: q.Subregions, Window: api.Window{From: api.Time(q.From), To: api.Time(q.To)}, ID: q.ID, Page: q.Page})
	if err != nil {
		return page, badRequest(err)
	}
	page.Entries, page.More = make([]alarmEntry, len(found)), more
	for i, l := range found {
		page.Entries[i] = alarmEntry{Standing: l.Standing(), own: l}
	}
	return page, nil
}

// alarmsToSend describes those that the asker lacks. One that is open, and has not changed since Had, was open then.
func (s *Server) alarmsToSend(doubts recordDoubts, q alarmsQuery) (alarmsPage, error) {
	page, err := s.ownAlarms(doubts, q)
	for i := range page.Entries {
		if e := &page.Entries[i]; !e.Open() || q.Had.Life != s.life || e.own.ListedAfter(q.Had.Turn) {
			e.Alarm = e.own.Alarm()
		}
	}
	return page, err
}

// findAlarms asks the shards that a list names, and joins their pages.
func (s *Server) findAlarms(c *call, scope listScope, id string) (found []alarmEntry, end listEnd, err error) {
	if err := alarm.CheckPage(scope.page); err != nil {
		return nil, end, badRequest(err)
	}
	asked := scope.subregions
	if subregion, named := api.SubregionOfAlarm(id); named && subregion < s.Plan.Subregions() {
		asked = []int{subregion}
	} else if id != "" {
		return nil, end, nil
	}
	pages, err := s.alarmPages(c, scope, id, asked)
	if err != nil {
		return nil, end, err
	}
	var unreachable []int
	var more api.More
	for _, page := range pages {
		found, unreachable = append(found, page.Entries...), append(unreachable, page.Doubted...)
		if page.More != nil {
			more.Alarms, more.Unacknowledged = more.Alarms+page.More.Alarms, more.Unacknowledged+page.More.Unacknowledged
		}
	}
	if id == "" {
		found = append(found, s.processAlarmsBeyond(asked, scope.window)...)
	}
	slices.Sort(unreachable)
	end.Unreachable = s.mayLack(c, s.bearingOn(scope.subregions, unreachable))
	found, end.More = alarm.JoinPages(scope.page, found, more, alarmEntry.standing)
	return found, end, nil
}

// alarmPages returns one for each shard that owns some of the asked subregions, in order. The caller must not change them.
func (s *Server) alarmPages(c *call, scope listScope, id string, asked []int) (pages []alarmsPage, err error) {
	queryFor := func(shard int) alarmsQuery {
		q := alarmsQuery{From: int64(scope.window.From), To: int64(scope.window.To), ID: id, Page: scope.page}
		if owned := s.subregionsOf(shard); len(among(owned, scope.subregions)) < len(owned) {
			q.Subregions = append([]int{}, among(owned, scope.subregions)...)
		}
		return q
	}
	others := slices.DeleteFunc(slices.Clone(asked), s.owned().Contains)
	ask, lanes, key := shardAlarms, &s.lists.alarms, fmt.Sprint(api.Subregions(scope.subregions), c.URL.RawQuery)
	if scope.polled {
		ask, lanes, key = shardOpenAlarms, &s.lists.polledAlarms, api.Subregions(scope.subregions).String()
	}
	if scope.isShort() {
		pages, err = together(c.Context(), s, lanes, c.client, key, others, func(c *call) []alarmsPage {
			pages, _ := s.askForAlarms(c, ask, others, queryFor) // it fails only for a later piece
			return pages
		})
	} else {
		pages, err = s.askForAlarms(c, ask, others, queryFor)
	}
	if err != nil || len(others) == len(asked) {
		return pages, err
	}
	doubts := s.doubtsFor(c)
	if id == "" {
		if err := c.admitSearch(scope.page, s.Node.Alarms().Len()); err != nil {
			return nil, err
		}
	}
	own, err := s.ownAlarms(doubts, queryFor(s.shard))
	before, _ := slices.BinarySearch(others, s.owned().First)
	return slices.Insert(slices.Clone(pages), len(query.Split(s.Plan, others[:before])), own), err
}

// askForAlarms asks other shards. It reads a long page a piece at a time, and charges the call for the later pieces.
func (s *Server) askForAlarms(c *call, ask shardCall[alarmsQuery, alarmsPage], subregions []int, queryFor func(shard int) alarmsQuery) (pages []alarmsPage, err error) {
	known := s.lastOpen.all()
	firstPiece := func(some []int) alarmsQuery {
		shard := s.Plan.ShardOf(some[0])
		q := queryFor(shard)
		q.Page, q.Had = pieceOf(q.Page, 0, nil), known[shard].stamp
		return q
	}
	for _, sh := range ask.across(s, c, subregions, s.peers.Patience, firstPiece) {
		q, page := queryFor(sh.Shard), sh.out
		if sh.err != nil || !known[sh.Shard].fillIn(page.Entries) {
			pages = append(pages, alarmsPage{recordDoubts: recordDoubts{Doubted: s.subregionsOf(sh.Shard)}, Entries: known[sh.Shard].matching(q)})
			continue
		}
		for had, wanted := listPiece, q.Page; page.More != nil && (wanted == nil || had < wanted.Limit); had += listPiece {
			if err := c.permit.Keep(listPiece * listedBytes); err != nil {
				return nil, err
			}
			q.Page = pieceOf(wanted, had, page.More)
			next, err := ask.from(s, c, sh.Shard, s.peers.Patience, q)
			if err != nil {
				page.Doubted = s.subregionsOf(sh.Shard)
				break
			}
			page.Entries, page.More = withLaterPiece(page.Entries, next.Entries), next.More
			page.Doubted = slices.Compact(slices.Sorted(slices.Values(append(page.Doubted, next.Doubted...))))
		}
		pages = append(pages, page)
	}
	return pages, nil
}

// withLaterPiece adds the alarms that a list lacks. Every piece has the open ones, and one that is acknowledged meanwhile comes again.
func withLaterPiece(list, piece []alarmEntry) []alarmEntry {
	listed := make(map[string]bool, len(list))
	for _, e := range list {
		listed[e.ID] = true
	}
	return append(list, slices.DeleteFunc(piece, func(e alarmEntry) bool { return listed[e.ID] })...)
}

// pieceOf returns the part of a page that follows so many entries, which ended at some place. A nil page is the whole list.
func pieceOf(page *api.Page, had int, ended *api.More) *api.Page {
	piece := api.Page{Limit: math.MaxInt}
	if page != nil {
		piece = *page
	}
	piece.Limit = min(piece.Limit-had, listPiece)
	if ended != nil {
		piece.Before = ended.Before
	}
	return &piece
}
