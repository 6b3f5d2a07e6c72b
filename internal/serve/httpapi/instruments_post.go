package httpapi

import (
	"cmp"
	"maps"
	"net/http"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/instrument"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/serve/posted"
	"example.com/levee/internal/shard/posts"
)

const (
	postPath = "/v1/instruments/post"
	// postPatience is how long a post's body may take to come, as from a logger's modem.
	postPatience = time.Minute
	// postedBytes is about what a reading takes in memory until it is confirmed.
	postedBytes = 64
)

// post checks all of a body before it files any, and replies once all is on two disks.
func (s *Server) post(c *call) error {
	if c.role == viewer {
		return problem(http.StatusForbidden, "this needs a poster's or an operator's token; the viewer token may only read")
	}
	if _, err := c.only(); err != nil {
		return err
	}
	body, err := c.readBody(postPatience, api.MaxPostBytes)
	if err != nil {
		return err
	}
	// This also tells the process of an instrument that has just been declared at its twin.
	if err := s.authorize(c, slices.DeleteFunc(s.peers.Twins(), s.sleeps)); err != nil {
		return err
	}
	if err := c.takeCore(); err != nil {
		return err
	}
	p, err := posted.Read(body, s.instruments(), s.Node.Date(s.Now()).Stamp())
	if err != nil {
		return problem(http.StatusBadRequest, "%v. Nothing was stored", err)
	}
	subregions := slices.Sorted(maps.Keys(p.Subregions))
	if err := cmp.Or(s.refuseUnplanned(subregions), s.refuseOutside(c.by, subregions...)); err != nil {
		return err
	}
	if err := c.permit.Keep(int64(p.Readings) * postedBytes); err != nil {
		return err
	}
	batches := map[int][][]instrument.Run{}
	for subregion, gathered := range p.Subregions {
		batches[subregion] = gathered.Cut(posts.MostInBatch)
	}
	c.permit.Rest()
	c.keepWaiting()
	stop := c.pulse.keepBeating()
	outcome, err := recordEach(query.Split(s.Plan, subregions), func(share query.ShardSplit) (recorded, error) {
		in, longest := shardPosting{By: c.by}, 0
		for _, subregion := range share.Subregions {
			in.Logs, longest = append(in.Logs, postedLog{subregion, batches[subregion]}), max(longest, len(batches[subregion]))
		}
		return shardPost.on(s, c, share.Shard, s.peers.Patience+confirmPatience+time.Duration(longest)*time.Second, in)
	})
	if stop(); err != nil {
		return err
	}
	return c.writeJSON(http.StatusOK, &api.Posted{Readings: p.Readings, Instruments: p.Instruments(), AwaitsStorage: outcome.Unstored})
}

// shardPosting is one shard's share of a post.
type shardPosting struct {
	Logs []postedLog
	By   *revision.Bearer
}

type postedLog struct {
	Subregion int
	Batches   [][]instrument.Run
}

var shardPost = shardCall[shardPosting, recorded]{"post", func(s *Server, c *call, in shardPosting) (recorded, error) {
	var subregions []int
	for _, log := range in.Logs {
		subregions = append(subregions, log.Subregion)
	}
	if err := cmp.Or(s.refuseUnplanned(subregions), s.owns(subregions...), s.refuseEnded(c, in.By), s.refuseOutside(in.By, subregions...)); err != nil {
		return recorded{}, err
	}
	if c.server != nil && c.route.path != postPath {
		c.keepWaiting()
		defer c.pulse.keepBeating()()
	}
	return recordEach(in.Logs, func(log postedLog) (recorded, error) { return s.fileInTurn(c, log) })
}}

// batchesAtOnce is how many of a post's batches one log has on their way. They share their syncs and round trips, and a file of years still fills no link.
const batchesAtOnce = 4

func (s *Server) fileInTurn(c *call, log postedLog) (outcome recorded, _ error) {
	confirmed := make(chan bool, len(log.Batches))
	for filed, done := 0, 0; done < len(log.Batches); done++ {
		for ; filed < min(len(log.Batches), done+batchesAtOnce); filed++ {
			s.Node.Post(s.Now(), log.Subregion, log.Batches[filed], func(stored bool) { confirmed <- stored })
		}
		s.Wake()
		select {
		case stored := <-confirmed:
			outcome.Unstored = outcome.Unstored || !stored
		case <-c.Context().Done():
			return outcome, c.Context().Err()
		case <-time.After(confirmPatience):
			return outcome, problem(http.StatusServiceUnavailable,
				"control %d could not put the readings of subregion %d on two disks in time: some may be stored, and the post is safe to repeat", s.Index, log.Subregion)
		}
	}
	return outcome, nil
}

// shardOfPost returns that of one of a post's instruments, if its body is sound.
func (s *Server) shardOfPost(body []byte) (shard int, found bool) {
	p, err := posted.Read(body, s.instruments(), s.Now().Stamp())
	if err != nil || p.Readings == 0 {
		return 0, false
	}
	first := slices.Min(slices.Collect(maps.Keys(p.Subregions)))
	return s.Plan.ShardOf(first), first < s.Plan.Subregions()
}
