package client

import (
	"net/url"
	"strings"
)

// longestURL is half of what proxies pass on by default.
const longestURL = 4 << 10

// moveListToForm takes a list of sensors or of rules out of a path that is too long, and returns it as a form. Otherwise the form is empty.
func moveListToForm(path string) (shorter, form string) {
	if len(path) <= longestURL {
		return path, ""
	}
	route, query, _ := strings.Cut(path, "?")
	params, err := url.ParseQuery(query)
	for _, name := range []string{"sensors", "rules"} {
		if err == nil && params.Has(name) {
			form = url.Values{name: params[name]}.Encode()
			params.Del(name)
			return route + "?" + params.Encode(), form
		}
	}
	return path, ""
}
