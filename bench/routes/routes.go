package main

import (
	"context"
	"math/rand/v2"
	"net/url"
	"os"
	"strconv"
	"time"

	"example.com/levee/api"
	"example.com/levee/client"
)

// route is one line of the table.
type route struct {
	name string
	draw func(*rand.Rand) request
}

// request is one question, as each interface puts it. call and command are nil where there is no such interface.
type request struct {
	path    string
	call    func(context.Context, *client.Client) (any, error)
	command []string
	// format is that of the body, and printed that of the command's output.
	format, printed string
	// want has the rows of the question, if its reply can be checked against them. blank returns a reply to decode into.
	want  []api.Reading
	blank func() any
}

// shape draws a query about the copy.
type shape func(*rand.Rand) api.Query

func routes(rows *copied) (all []route) {
	small, flooded, wide := rows.shape(16, 0.01), rows.shape(16, 0.95), rows.shape(rows.subregions(), 0.95)
	for _, s := range []struct {
		name string
		shape
	}{{"small", small}, {"flooded", flooded}, {"wide", wide}, {"some sensors", rows.ofSensors(flooded)}, {"some km", rows.ofKM(flooded)}} {
		for _, format := range []string{"text", "json", "csv", "arrow"} {
			if format == "text" || s.name == "small" || s.name == "flooded" || s.name == "wide" {
				all = append(all, route{"readings, " + s.name + ", " + format, rows.readings(s.shape, format)})
			}
		}
	}
	return append(all,
		route{"overview, flooded", rows.overview(flooded)},
		route{"overview, wide", rows.overview(wide)},
		route{"series, flooded", rows.series(flooded)},
		route{"series, wide", rows.series(wide)},
		route{"series, some km", rows.series(rows.ofKM(flooded))},
		route{"series of the last hour", lastHour},
		route{"latest, every sensor", latest(api.LatestQuery{})},
		route{"latest, top 10", latest(api.LatestQuery{Top: 10}, "--top", "10")},
		route{"latest, by place", latest(api.LatestQuery{ByPlace: true}, "--by", "place")},
		route{"proof, small", rows.proof(small)},
		route{"proof, flooded", rows.proof(flooded)},
		route{"report", fixed("report?last=10m", func(ctx context.Context, c *client.Client) (any, error) {
			return c.Report(ctx, api.Window{Last: 10 * time.Minute})
		}, "report", "--last", "10m")},
		route{"status", fixed("status", func(ctx context.Context, c *client.Client) (any, error) { return c.Status(ctx) }, "status")},
		route{"alarms", fixed("alarms", func(ctx context.Context, c *client.Client) (any, error) { return c.Alarms(ctx) }, "alarms")},
		route{"actions", fixed("actions", func(ctx context.Context, c *client.Client) (any, error) { return c.Actions(ctx) }, "actions")},
		route{"rules", fixed("rules", func(ctx context.Context, c *client.Client) (any, error) { return c.Rules(ctx) }, "rules")},
		route{"settings", fixed("settings", func(ctx context.Context, c *client.Client) (any, error) { return c.Settings(ctx) }, "settings")},
		route{"maintenance", fixed("maintenance", func(ctx context.Context, c *client.Client) (any, error) { return c.Maintenance(ctx) }, "maintenance")},
		route{"every sensor", fixed("sensors?state=any", func(ctx context.Context, c *client.Client) (any, error) { return c.Sensors(ctx, nil, "any") }, "sensors", "--state", "any")},
	)
}

// flagsOf returns those of a query's place and window.
func flagsOf(params url.Values) (flags []string) {
	for _, name := range []string{"subregions", "sensors", "km", "from", "to"} {
		if params.Has(name) {
			flags = append(flags, "--"+name, params.Get(name))
		}
	}
	return flags
}

func conditionOf(q api.Query) string {
	return "pressure > " + strconv.FormatFloat(*q.Above, 'f', -1, 64)
}

// readings asks for a format. For text, which only the command line has, the others ask as they do by default.
func (rows *copied) readings(draw shape, format string) func(*rand.Rand) request {
	return func(random *rand.Rand) request {
		q := draw(random)
		r := request{format: format, printed: format, want: rows.matching(q), blank: func() any { return new(api.Answer) },
			command: append([]string{"query", conditionOf(q), "--format", format}, flagsOf(q.Values())...)}
		if format == "text" {
			r.format, r.call = "json", func(ctx context.Context, c *client.Client) (any, error) { return c.Query(ctx, q) }
		}
		r.path = "/v1/readings?" + q.Values().Encode() + "&format=" + r.format
		return r
	}
}

func (rows *copied) overview(draw shape) func(*rand.Rand) request {
	return func(random *rand.Rand) request {
		q := draw(random)
		return request{path: "/v1/overview?" + q.Values().Encode(), format: "json", want: rows.matching(q), blank: func() any { return new(api.Overview) },
			call: func(ctx context.Context, c *client.Client) (any, error) { return c.Overview(ctx, q) }}
	}
}

func (rows *copied) series(draw shape) func(*rand.Rand) request {
	return func(random *rand.Rand) request {
		q := api.SeriesQuery{Query: draw(random), Step: time.Duration(1+random.IntN(4)) * 30 * time.Second}
		q.Above = nil
		return request{path: "/v1/series?" + q.Values().Encode(), format: "json", printed: "json", want: rows.matching(q.Query), blank: func() any { return new(api.Series) },
			call:    func(ctx context.Context, c *client.Client) (any, error) { return c.Series(ctx, q) },
			command: append([]string{"series", "--json", "--step", q.Step.String()}, flagsOf(q.Values())...)}
	}
}

func lastHour(random *rand.Rand) request {
	q := api.SeriesQuery{Query: api.Query{Kind: "pressure", Last: time.Hour}, Step: time.Minute}
	return fixed("series?"+q.Values().Encode(), func(ctx context.Context, c *client.Client) (any, error) { return c.Series(ctx, q) },
		"series", "--last", "1h", "--step", "1m")(random)
}

func latest(q api.LatestQuery, flags ...string) func(*rand.Rand) request {
	q.Kind = "pressure"
	return fixed("latest?"+q.Values().Encode(), func(ctx context.Context, c *client.Client) (any, error) { return c.Latest(ctx, q) },
		append([]string{"latest", "pressure"}, flags...)...)
}

func (rows *copied) proof(draw shape) func(*rand.Rand) request {
	return func(random *rand.Rand) request {
		q := draw(random)
		return request{path: "/v1/proof?" + q.Values().Encode(), format: "json", printed: "text", want: rows.matching(q), blank: func() any { return new(api.Answer) },
			command: append([]string{"query", conditionOf(q), "--proof", os.DevNull}, flagsOf(q.Values())...)}
	}
}

// fixed is a request whose reply only has to succeed.
func fixed(path string, call func(context.Context, *client.Client) (any, error), command ...string) func(*rand.Rand) request {
	return func(*rand.Rand) request { return request{path: "/v1/" + path, call: call, command: command} }
}
