package httpapi

import (
	"fmt"
	"net/url"
	"slices"
	"strings"
	"unicode"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/query"
)

// parseSubregions reads numbers, ranges and names of stretches and districts, all of which must exist.
func (s *Server) parseSubregions(text string) (subregions api.Subregions, err error) {
	if subregions, err = s.Plan.InForce().Names().Parse(text); err == nil {
		subregions, err = query.Subregions(s.Plan, subregions)
	}
	if err != nil {
		return nil, badRequest(err)
	}
	return subregions, nil
}

// resolveStretches puts numbers in the place of any names in a query's subregions.
func (s *Server) resolveStretches(params url.Values) error {
	given := params["subregions"]
	if len(given) != 1 || !strings.ContainsFunc(given[0], unicode.IsLetter) {
		return nil
	}
	subregions, err := s.Plan.InForce().Names().Parse(given[0])
	if err != nil {
		return badRequest(fmt.Errorf("subregions=%s: %w", given[0], err))
	}
	params.Set("subregions", subregions.String())
	return nil
}

// whileMeansTheSame returns a test, for one goroutine, of whether the names in a list of subregions are as they are now.
func (s *Server) whileMeansTheSame(text string) func() bool {
	checked := s.Plan.InForce()
	was, _ := checked.Names().Parse(text) // the caller refuses a bad one
	return func() bool {
		if inForce := s.Plan.InForce(); inForce != checked {
			if now, _ := inForce.Names().Parse(text); !slices.Equal(now, was) {
				return false
			}
			checked = inForce
		}
		return true
	}
}

// subregions reads the optional parameter of that name.
func (s *Server) subregions(params url.Values) ([]int, error) {
	if !params.Has("subregions") {
		return api.Span(0, s.Plan.Subregions()-1), nil
	}
	return s.parseSubregions(params.Get("subregions"))
}

// subregionsAndWindow reads the parameters of a path that takes just those, and any others that are named.
func (s *Server) subregionsAndWindow(c *call, others ...string) ([]int, api.Window, error) {
	params, err := c.only(append([]string{"subregions", "last", "from", "to"}, others...)...)
	if err != nil {
		return nil, api.Window{}, err
	}
	window, err := api.ParseWindow(params)
	if err != nil {
		return nil, window, badRequest(err)
	}
	subregions, err := s.subregions(params)
	return subregions, window.At(c.date.Stamp()), err
}
