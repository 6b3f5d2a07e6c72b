package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"example.com/levee/api"
	"example.com/levee/internal/judge/check"
)

// postsASecond is what each desk's receiver takes, much as chat and paging services do. It puts off the rest.
const postsASecond = 2

// Paging is what the desks' receivers got in a run.
type Paging struct {
	// RuleToAction is from a rule for action being met to the post that called for it, and RuleToWarning is the same for a warning.
	RuleToAction  check.Spread `json:"rule_to_action_post"`
	RuleToWarning check.Spread `json:"rule_to_warning_post"`
	// Events counts the ids that were taken, Posts their repeats too, and PutOff the posts that were not.
	Events int `json:"events"`
	Posts  int `json:"posts"`
	PutOff int `json:"put_off"`
	// MostPosts is of any one event, and MostBytes is the size of the largest.
	MostPosts int `json:"most_posts_of_one"`
	MostBytes int `json:"most_bytes"`
	// MostCalls is how often the busiest desk was asked about dangers in any ten minutes. Asks within oneCall of another are part of its call.
	MostCalls int `json:"most_calls_in_ten_minutes"`
}

const oneCall = 10 * time.Second

func (p *Paging) String() string {
	return check.Line("rule to post", "action %v", &p.RuleToAction) + check.Line("  warning", "%v", &p.RuleToWarning) +
		check.Line("desks", "%d events in %d posts, %d put off; at most %d posts of one, %d bytes, and %d calls in ten minutes",
			p.Events, p.Posts, p.PutOff, p.MostPosts, p.MostBytes, p.MostCalls)
}

// desks plays a receiver for each district, or one for the network if it has none.
type desks struct {
	server *http.Server
	// urls is by district.
	urls   map[string]string
	opened time.Time

	mu     sync.Mutex
	paging Paging
	byName map[string]*desk
}

type desk struct {
	allowance *rate.Limiter
	posts     map[string]int
	// told is when each alarm was first posted at each level, and calls is when each call began.
	told  map[alarmAt]time.Time
	calls []time.Time
}

type alarmAt struct {
	id    string
	level api.Level
}

func openDesks(districts api.Districts) (*desks, error) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	if len(districts) == 0 {
		districts = api.Districts{{}}
	}
	routes := http.NewServeMux()
	all := &desks{server: &http.Server{Handler: routes, ReadTimeout: time.Minute}, urls: map[string]string{}, opened: time.Now(), byName: map[string]*desk{}}
	for i, district := range districts {
		d := &desk{allowance: rate.NewLimiter(postsASecond, postsASecond), posts: map[string]int{}, told: map[alarmAt]time.Time{}}
		all.urls[district.Name], all.byName[district.Name] = fmt.Sprintf("http://%v/%d", l.Addr(), i), d
		routes.HandleFunc(fmt.Sprint("POST /", i), func(w http.ResponseWriter, r *http.Request) { all.receive(d, w, r) })
	}
	go func() { _ = all.server.Serve(l) }() // it ends when the server is closed
	return all, nil
}

func (all *desks) receive(d *desk, w http.ResponseWriter, r *http.Request) {
	var n api.Notice
	body, err := io.ReadAll(r.Body)
	if errors.Join(err, json.Unmarshal(body, &n)) != nil {
		w.WriteHeader(http.StatusBadRequest)
		return
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	p, now := &all.paging, time.Now()
	if !d.allowance.AllowN(now, 1) {
		p.PutOff++
		w.Header().Set("Retry-After", "1")
		w.WriteHeader(http.StatusTooManyRequests)
		return
	}
	d.posts[n.ID]++
	p.Posts, p.MostPosts, p.MostBytes = p.Posts+1, max(p.MostPosts, d.posts[n.ID]), max(p.MostBytes, len(body))
	if d.posts[n.ID] > 1 {
		return
	}
	p.Events++
	// A call for action stands for the warning that it has overtaken.
	for _, level := range []api.Level{api.LevelWarning, n.Alarm.Level} {
		if at := (alarmAt{n.Alarm.ID, level}); d.told[at].IsZero() {
			d.told[at] = now
		}
	}
	asks := n.Alarm.Kind == api.Danger && slices.Contains([]string{api.Opened, api.Spread, api.Grew}, n.Event)
	if asks && (len(d.calls) == 0 || now.Sub(d.calls[len(d.calls)-1]) > oneCall) {
		d.calls = append(d.calls, now)
		recent := slices.IndexFunc(d.calls, func(at time.Time) bool { return now.Sub(at) < 10*time.Minute })
		p.MostCalls = max(p.MostCalls, len(d.calls)-recent)
	}
}

// sum holds the posts against the alarms. One that was raised too near the end to be posted is left out.
func (all *desks) sum(alarms []check.FirstAlarm, ended time.Time) *Paging {
	const longestPace = 2 * time.Minute
	all.mu.Lock()
	defer all.mu.Unlock()
	p := &all.paging
	for _, a := range alarms {
		d := all.byName[a.District]
		if d == nil || a.Raised.UTC().Before(all.opened) { // as in a past that the network began with
			continue
		}
		told, waits := d.told[alarmAt{a.ID, a.Level}], &p.RuleToWarning
		if a.Level == api.LevelAction {
			waits = &p.RuleToAction
		}
		if !told.IsZero() {
			waits.Add(max(0, told.Sub(a.Met.UTC())))
		} else if ended.Sub(a.Raised.UTC()) > longestPace {
			waits.Add(check.Infinite)
		}
	}
	return p
}

// staffDesks gives a surge its receivers, unless the scenario has a webhook of its own. It returns nil if there are none.
func staffDesks(ctx context.Context, o Options, districts api.Districts) (*desks, error) {
	if !o.Scenario.Surge.Happens() || o.Scenario.Deployment.Webhook != "" || o.SetWebhooks == nil {
		return nil, nil //nolint:nilnil // nobody is paged
	}
	all, err := openDesks(districts)
	if err != nil {
		return nil, err
	}
	if err := o.SetWebhooks(ctx, all.urls); err != nil {
		return nil, errors.Join(fmt.Errorf("giving the desks their webhooks: %w", err), all.server.Close())
	}
	return all, nil
}
