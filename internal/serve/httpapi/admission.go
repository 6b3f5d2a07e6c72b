package httpapi

import (
	"cmp"
	"net/http"
	"net/url"
	"runtime"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/serve/admit"
)

// DefaultLimits is LimitsFor the runtime's threads.
func DefaultLimits() admit.Limits {
	// Asking the runtime takes the scheduler's lock, and the answer seldom changes.
	const askEvery = 64
	var calls, known atomic.Int64
	return LimitsFor(func() int {
		if calls.Add(1)%askEvery == 1 {
			known.Store(int64(runtime.GOMAXPROCS(0)))
		}
		return int(known.Load())
	})
}

// LimitsFor is what all clients together may use. Answers are computed on
// three quarters of the threads, to the nearest. The rest is for the audit, and keeps
// requests waiting at the gate, where the order is fair, not in Go's run queue.
func LimitsFor(threads func() int) admit.Limits {
	cores := func() int { return max(1, (threads()*3+2)/4) }
	return admit.Limits{Cores: cores, Seats: 4096, Bytes: 160 << 20, Largest: 120 << 20, Backlog: 250 * time.Millisecond}
}

// clientOf says which client a request is charged to. Programs at one address differ by their
// User-Agent. Each path is charged separately, so that a client's queries cannot keep it from
// seeing or acknowledging alarms.
func (c *call) clientOf(path string) admit.Client {
	if strings.HasPrefix(path, shardPrefix) {
		params := c.URL.Query()
		return admit.Client{Name: path + " " + params.Get("client"), District: params.Get("client_district"), Duty: params.Get("duty") == "true", Round: params.Has("round"), Essential: params.Has("essential")}
	}
	return admit.Client{Name: c.host() + " " + cmp.Or(c.name, c.role.String()) + " " + path + " " + c.UserAgent(), District: c.chargedDistrict(), Duty: c.duty}
}

// chargedDistrict returns the district of the token. A crowd shares one token for the whole network,
// so that has the district of the first subregion that the URL names, if any.
func (c *call) chargedDistrict() string {
	if !c.district.None() || c.server == nil {
		return c.district.Name
	}
	inForce := c.server.Plan.InForce()
	if len(inForce.Districts) == 0 {
		return ""
	}
	for pair := range strings.SplitSeq(c.URL.RawQuery, "&") {
		if key, escaped, _ := strings.Cut(pair, "="); key == "subregions" || key == "district" {
			text, _ := url.QueryUnescape(escaped) // the route refuses a bad one
			first, _, _ := strings.Cut(text, ",")
			if !api.IsStretchName(first) {
				first, _, _ = strings.Cut(first, "-")
			}
			if n, err := strconv.Atoi(first); err == nil {
				return inForce.DistrictOf(n).Name
			}
			if named, _ := inForce.Names().Parse(first); len(named) > 0 {
				return inForce.DistrictOf(named[0]).Name
			}
		}
	}
	return ""
}

// clientParameters are all that onBehalfOf can set. A query has none of those names.
var clientParameters = []string{"client", "client_district", "duty", "round", "essential"}

// onBehalfOf returns the parameters by which another shard knows a call's client.
func onBehalfOf(who admit.Client) string {
	params := url.Values{"client": {shortName(who)}, "duty": {strconv.FormatBool(who.Duty)}}
	if who.District != "" {
		params.Set("client_district", who.District)
	}
	if who.Round {
		params.Set("round", "true")
	}
	if who.Essential {
		params.Set("essential", "true")
	}
	return params.Encode()
}

func shortName(who admit.Client) string {
	const longest = 500 // a User-Agent may fill the headers, and must not make a call too long
	return who.Name[:min(len(who.Name), longest)]
}

// awaiting counts the queries that wait for storage nodes or for a core.
type awaiting struct{ duty, rest atomic.Int64 }

// enter reports whether a query's probes should pass the others'. In a crowd they wait for a slow
// sweep. A query on duty need not, unless such queries are a crowd themselves and must share probes too.
func (w *awaiting) enter(who admit.Client) (hurried bool) {
	if !who.Duty {
		w.rest.Add(1)
		return false
	}
	return admit.Outnumbered*w.duty.Add(1) <= w.rest.Load()
}

func (w *awaiting) leave(who admit.Client) {
	if who.Duty {
		w.duty.Add(-1)
	} else {
		w.rest.Add(-1)
	}
}

// overloadProblem blames the client only if it is the cause.
func overloadProblem(r *admit.Refusal) *api.Problem {
	p := problem(http.StatusServiceUnavailable, "%v: ask another control process, or try again shortly", r)
	if r.Greedy {
		p = problem(http.StatusTooManyRequests, "%v: send fewer at once", r)
	}
	p.Type = api.OverloadProblem
	return p
}
