package httpapi

import (
	"net/http"
	"strconv"

	"example.com/levee/api"
	"example.com/levee/internal/proto/revision"
)

// refuseOtherEra keeps out a copy of this network that was restored for practice, which has its addresses and
// may have its tokens. A client of a network that this one descends from is served, so that programs need no new cluster.json.
func (s *Server) refuseOtherEra(c *call) error {
	named := c.Request.Header.Get(api.EraHeader)
	if named == "" || tokenOf(c.Request) == "" {
		return nil
	}
	switch era, err := strconv.Atoi(named); {
	case err != nil:
		return problem(http.StatusBadRequest, "%s is %q: send the number that cluster.json has as era", api.EraHeader, named)
	case era > int(s.Revisions.State().Era):
		return problem(http.StatusPreconditionFailed, "the request is for a restored copy, and this is the network that it was restored from: "+
			"stop this one first, or run the copy where it cannot reach these machines")
	case !s.Revisions.State().DescendsFrom(revision.Era(era)):
		return problem(http.StatusPreconditionFailed, "the request is for another restore of this network, such as a copy for practice: "+
			"to reach this one, use the cluster.json of the directory that it was restored into")
	}
	return nil
}
