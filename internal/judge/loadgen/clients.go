package loadgen

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/world/scenario"
)

const (
	// clientsEach is how many clients of each Asker the server sees, and clientsADesk how many of each district's staff.
	clientsEach, clientsADesk = 16, 4
	// tokenSlack is how long the load's tokens outlast it.
	tokenSlack = time.Hour
)

// pool is the clients that use one token. They share no connection, and no knowledge of which servers are well.
type pool []*client.Client

// clients holds each Asker's pool, and that of each district's staff.
type clients struct {
	pools map[Asker]pool
	// desks is by subregion. The Staff's pool serves those that it lacks.
	desks map[int]pool
	all   []*client.Client
}

func newClients(o Options) (*clients, error) {
	tokens := map[Asker]string{Staff: o.Config.Token, Center: o.Config.Token}
	if o.Mix.HasViewers() && o.plays(Viewers) {
		if tokens[Viewers] = o.ViewerToken; o.ViewerToken == "" {
			return nil, errors.New("a crowd of viewers needs the viewer_token of the directory's cluster.json")
		}
	}
	c := &clients{pools: map[Asker]pool{}, desks: map[int]pool{}}
	for asker, token := range tokens {
		var err error
		if c.pools[asker], err = c.newPool(o.Config, token, clientsEach); err != nil {
			c.close()
			return nil, err
		}
	}
	return c, nil
}

func (c *clients) newPool(config client.Config, token string, size int) (p pool, _ error) {
	config.Token, config.Spread = token, true
	for range size {
		one, err := client.New(config)
		if err != nil {
			return nil, err
		}
		p, c.all = append(p, one), append(c.all, one)
	}
	return p, nil
}

// openDesks gives the staff of each district in the scope a token for that district, and the national center one of its own.
// All are on duty. It does nothing unless the load has such staff, and a token that can make others.
func (c *clients) openDesks(ctx context.Context, o Options, status *api.Status) error {
	if !o.plays(Staff) && !o.plays(Center) {
		return nil
	}
	if o.Mix.Staff == (scenario.Staff{}) || len(status.Districts) == 0 || status.Role != api.RoleOperator || status.TokenDistrict != "" {
		return nil
	}
	desks := slices.DeleteFunc(slices.Clone(status.Districts), func(d api.District) bool {
		return !o.plays(Staff) || !slices.ContainsFunc(d.Subregions, o.Scope.Contains)
	})
	desks = append(desks, api.District{}) // the center
	secrets, run := make([]string, len(desks)), rand.Text()[:8]
	var adding errgroup.Group
	for i, d := range desks {
		adding.Go(func() error {
			added, err := c.pools[Staff][0].AddToken(ctx, api.TokenRequest{
				Name: fmt.Sprint("load ", run, " ", i), Role: api.RoleOperator, Duty: true, District: d.Name,
				Expires: new(api.TimeOf(status.Now.UTC().Add(o.For + tokenSlack))), Note: api.Note{By: "levee load"},
			})
			if err == nil {
				secrets[i] = added.Secret
			}
			return err
		})
	}
	err := adding.Wait()
	if err != nil {
		return fmt.Errorf("making the districts' tokens: %w", err)
	}
	center := len(desks) - 1
	for i, d := range desks[:center] {
		desk, err := c.newPool(o.Config, secrets[i], clientsADesk)
		if err != nil {
			return err
		}
		for _, s := range d.Subregions {
			c.desks[s] = desk
		}
	}
	c.pools[Center], err = c.newPool(o.Config, secrets[center], clientsEach)
	return err
}

// of returns the client that sends an Asker's n-th request. The staff's goes from the district of its middle subregion.
func (c *clients) of(asker Asker, subregions []int, n int) *client.Client {
	p := c.pools[asker]
	if asker == Staff && len(subregions) > 0 && c.desks[subregions[len(subregions)/2]] != nil {
		p = c.desks[subregions[len(subregions)/2]]
	}
	return p[n%len(p)]
}

func (c *clients) close() {
	for _, one := range c.all {
		one.Close()
	}
}
