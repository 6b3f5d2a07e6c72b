package httpapi

import (
	"fmt"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/alarm/oplog"
	"example.com/levee/internal/serve/peer"
)

func (s *Server) actions(c *call) error {
	scope, only, err := s.listScope(c, "only")
	if err != nil {
		return err
	}
	found, show, end, err := s.findActions(c, scope, only)
	if err != nil {
		return err
	}
	return writeList(c, "actions", found, show, end)
}

// actionsIn returns all of a window's, for a call that copies them.
func (s *Server) actionsIn(c *call, subregions []int, window api.Window) (*api.Actions, error) {
	found, show, end, err := s.findActions(c, listScope{subregions: subregions, window: window, everyNote: true}, "")
	if err != nil {
		return nil, err
	}
	if err := c.permit.Keep(int64(len(found)) * recordBytes); err != nil {
		return nil, err
	}
	c.permit.Rest()
	log := &api.Actions{Coverage: end.Coverage}
	for _, a := range found {
		log.Actions = append(log.Actions, show(a))
	}
	return log, nil
}

// actionsQuery asks a shard for a page of its operator log. With NotesOnly, that leaves out all else.
type actionsQuery struct {
	From, To  int64
	Only      string
	NotesOnly bool
	Page      *api.Page
}

func (q actionsQuery) selects() oplog.Query {
	return oplog.Query{Shards: func(int) bool { return !q.NotesOnly }, Window: api.Window{From: api.Time(q.From), To: api.Time(q.To)}, Only: q.Only, Page: q.Page}
}

// actionsPage is a shard's reply. Pending has all of its actions that are.
type actionsPage struct {
	recordDoubts
	Actions []*api.Action
	Pending []api.Action `json:",omitempty"`
	More    *api.More
	shard   int
}

var shardActions = shardCall[actionsQuery, actionsPage]{"actions", func(s *Server, c *call, q actionsQuery) (page actionsPage, err error) {
	page.recordDoubts, page.shard = s.doubtsFor(c), s.shard
	if page.Actions, page.More, err = s.operatorLog().Select(q.selects()); err != nil {
		return page, badRequest(err)
	}
	_, page.Pending = s.Node.Entries() // after the others, since one may be added meanwhile
	return page, nil
}}

// findActions asks the shards that a list names for their actions, and those beside them for their notes: see shardsToFile.
// show marks an action as pending, as it is while any shard has it so.
func (s *Server) findActions(c *call, scope listScope, only string) (found []*api.Action, show func(*api.Action) api.Action, end listEnd, err error) {
	named, shards := s.shardsWithin(0, scope.subregions), s.shardsWithin(s.Plan.ShardSize, scope.subregions)
	if scope.everyNote || s.Plan.Shards() <= peer.AllBeside {
		shards = api.Span(0, s.Plan.Shards()-1)
	}
	if only != "" && only != api.OnlyNotes {
		shards = named
	}
	whole := oplog.Query{Shards: func(shard int) bool { return slices.Contains(named, shard) }, Window: scope.window, Only: only, Page: scope.page}
	window, page, err := whole.OfEachLog()
	if err != nil {
		return nil, nil, end, badRequest(err)
	}
	pages, err := s.actionPages(c, scope, shards, func(shard int) actionsQuery {
		return actionsQuery{From: int64(window.From), To: int64(window.To), Only: only, NotesOnly: !whole.Shards(shard), Page: page}
	})
	if err != nil {
		return nil, nil, end, err
	}
	joined, doubted := oplog.New(), s.inSilentShards(c, scope.subregions)
	var pending []api.Action
	for _, page := range pages {
		for _, a := range page.Actions {
			joined.Add(page.shard, a)
		}
		pending = append(pending, page.Pending...)
		switch {
		case page.SureSince != 0 && scope.window.From >= page.SureSince:
		case whole.Shards(page.shard):
			doubted = append(doubted, among(page.Doubted, scope.subregions)...)
		default:
			doubted = append(doubted, page.Doubted...)
		}
	}
	end.Unreachable = s.mayLack(c, slices.Compact(slices.Sorted(slices.Values(doubted))))
	found, end.More, err = joined.Select(whole)
	return found, func(a *api.Action) api.Action {
		shown := *a
		shown.Pending = slices.Contains(pending, shown)
		return shown
	}, end, err
}

// actionPages returns one for each of some shards. The caller must not change them.
func (s *Server) actionPages(c *call, scope listScope, shards []int, queryFor func(shard int) actionsQuery) (pages []actionsPage, err error) {
	others := s.subregionsOf(without(shards, []int{s.shard})...)
	if page := queryFor(shards[0]).Page; page != nil && page.Limit <= listPiece {
		key := fmt.Sprint(api.Subregions(scope.subregions), c.URL.RawQuery)
		pages, err = together(c.Context(), s, &s.lists.actions, c.client, key, others, func(c *call) []actionsPage {
			pages, _ := s.askForActions(c, others, queryFor) // it fails only for a later piece
			return pages
		})
	} else {
		pages, err = s.askForActions(c, others, queryFor)
	}
	if err != nil || !slices.Contains(shards, s.shard) {
		return pages, err
	}
	c.Request = c.WithContext(s.withLook(c.Context())) // so that it waits for that before it has a core
	if err := c.admitSearch(scope.page, s.operatorLog().Len()); err != nil {
		return nil, err
	}
	own, err := shardActions.run(s, c, queryFor(s.shard))
	return append(slices.Clone(pages), own), err
}

// askForActions is askForAlarms for the operator log.
func (s *Server) askForActions(c *call, subregions []int, queryFor func(shard int) actionsQuery) (pages []actionsPage, err error) {
	firstPiece := func(some []int) actionsQuery {
		q := queryFor(s.Plan.ShardOf(some[0]))
		q.Page = pieceOf(q.Page, 0, nil)
		return q
	}
	for _, sh := range shardActions.across(s, c, subregions, s.peers.Patience, firstPiece) {
		q, page := queryFor(sh.Shard), sh.out
		for had, wanted := listPiece, q.Page; sh.err == nil && page.More != nil && (wanted == nil || had < wanted.Limit); had += listPiece {
			if err := c.permit.Keep(listPiece * listedBytes); err != nil {
				return nil, err
			}
			q.Page = pieceOf(wanted, had, page.More)
			var next actionsPage
			next, sh.err = shardActions.from(s, c, sh.Shard, s.peers.Patience, q)
			page.Actions, page.More = append(page.Actions, next.Actions...), next.More
			if next.Doubted != nil {
				page.recordDoubts = recordDoubts{Doubted: append(page.Doubted, next.Doubted...)}
			}
		}
		if page.shard = sh.Shard; sh.err != nil {
			page.recordDoubts = recordDoubts{Doubted: sh.Subregions}
		}
		pages = append(pages, page)
	}
	return pages, nil
}

// shardFirstTry returns the entry of the request that an action repeats, or nil.
var shardFirstTry = shardCall[api.Action, *api.Action]{"first-try", func(s *Server, c *call, a api.Action) (*api.Action, error) {
	s.doubtsFor(c) // which waits for what the other replicas have
	return s.operatorLog().FirstTry(a), nil
}}

// inSilentShards returns those of some subregions whose shards have a silent control process that may have confirmed a revision with another
// shard's, while both were away from storage. It has an entry in the operator log. Two of one shard are noticed by that shard.
func (s *Server) inSilentShards(c *call, asked []int) []int {
	if s.Plan.Replicas > 1 { // then no two shards confirm anything together
		return nil
	}
	controls, begun := s.peers.States.All(), s.Plan.SubregionsAt(s.Now())
	toCome := func(index int) bool { return s.Plan.Owned(index).First >= begun }
	down := func(index int) bool { return controls[index].State == api.ControlIsDown && !toCome(index) }
	shardsOf := func(silent func(index int) bool) map[int]bool {
		unheard := s.andRefilled(slices.DeleteFunc(slices.Clone(s.peers.Others()), func(index int) bool { return !silent(index) }))
		unheard = slices.DeleteFunc(unheard, func(index int) bool { return index != s.Index && toCome(index) })
		shards := map[int]bool{}
		for _, a := range unheard {
			if slices.ContainsFunc(unheard, func(b int) bool { return s.Plan.Serves(a) != s.Plan.Serves(b) && s.Plan.ConfirmTogether(a, b) }) {
				shards[s.Plan.Serves(a)] = true
			}
		}
		return shards
	}
	doubted := shardsOf(down)
	if slices.ContainsFunc(asked, func(n int) bool { return doubted[s.Plan.ShardOf(n)] }) { // they may be back
		ended := s.revisionSync.WithEach(c.Context(), s.peers.OthersThat(down))
		doubted = shardsOf(func(index int) bool { return ended[index] != nil })
	}
	return slices.DeleteFunc(slices.Clone(asked), func(n int) bool { return !doubted[s.Plan.ShardOf(n)] })
}

// andRefilled adds to some silent processes, if there are any, those that may have lost their revisions, and so can tell as little.
func (s *Server) andRefilled(silent []int) []int {
	if len(silent) == 0 {
		return nil
	}
	all := slices.Clone(silent)
	for _, index := range s.peers.Others() {
		if s.peers.States.MayBeRefilled(index) && !slices.Contains(silent, index) {
			all = append(all, index)
		}
	}
	if s.own.MayHaveLostRevisions() {
		all = append(all, s.Index)
	}
	return all
}
