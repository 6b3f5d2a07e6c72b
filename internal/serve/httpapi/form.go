package httpapi

import (
	"bytes"
	"mime"
	"net/http"
	"slices"

	"example.com/levee/api"
)

// formPaths are the routes that take a list of sensors or of rules. That may be too long for a URL, so they may also be asked
// by POST, with any of their parameters in a form. Such a request is served as the GET, and changes nothing.
var formPaths = []string{"/v1/readings", "/v1/readings/stream", "/v1/overview", "/v1/series", "/v1/peaks", "/v1/rules/trial", "/v1/latest", "/v1/proof", shardStreamPath}

// mostFormBytes has room for the longest list of sensors.
const mostFormBytes = 2 << 20

// methods returns those that the route allows, but for HEAD, which goes with GET.
func (r *route) methods() []string {
	if slices.Contains(formPaths, r.path) {
		return []string{r.method, http.MethodPost}
	}
	return []string{r.method}
}

func (r *route) allows(method string) bool {
	return r.method == "" || method == r.method || method == http.MethodHead && r.method == http.MethodGet || slices.Contains(r.methods(), method)
}

// takeForm adds the parameters of a query's form, if it has one, to those of its URL.
func (c *call) takeForm() error {
	if c.Method != http.MethodPost || c.route.method != http.MethodGet {
		return nil
	}
	if kind, _, _ := mime.ParseMediaType(c.Request.Header.Get("Content-Type")); kind != api.FormContentType {
		return problem(http.StatusUnsupportedMediaType, "a query that is sent by POST must have its parameters in a body of type %s, as curl --data sends it", api.FormContentType)
	}
	form, err := c.readBody(writePatience, mostFormBytes)
	if err != nil {
		return err
	}
	c.URL.RawQuery += "&" + string(bytes.TrimSpace(form)) // a file ends with a newline
	return c.permit.Keep(bodyGrowth * int64(len(form)))
}
