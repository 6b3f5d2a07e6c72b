package client

import (
	"net/url"
	"strings"
)

// longestURL is half of what proxies pass on by default.
const longestURL = 4 << 10

// moveSensorsToForm takes a list of sensors out of a path that is too long, and returns it as a form. Otherwise the form is empty.
func moveSensorsToForm(path string) (shorter, form string) {
	if len(path) <= longestURL {
		return path, ""
	}
	route, query, _ := strings.Cut(path, "?")
	params, err := url.ParseQuery(query)
	if err != nil || !params.Has("sensors") {
		return path, ""
	}
	form = url.Values{"sensors": params["sensors"]}.Encode()
	params.Del("sensors")
	return route + "?" + params.Encode(), form
}
