package httpapi

import (
	"net/http"

	"example.com/levee/api"
)

// allowOtherOrigins lets a page from another server call this one, as the console does once
// its own server has failed. That gives a stranger's page nothing: only a token opens the API,
// and no browser sends one by itself. It reports whether the request was a CORS preflight,
// which it has then answered.
func allowOtherOrigins(w http.ResponseWriter, r *http.Request) (answered bool) {
	if r.Header["Origin"] == nil {
		return false
	}
	h := w.Header()
	h.Set("Access-Control-Allow-Origin", "*")
	if r.Method != http.MethodOptions {
		h.Set("Access-Control-Expose-Headers", api.LabelHeader+", "+api.DegradedHeader+", "+api.DoubtsHeader+", "+api.RoundTripHeader)
		return false
	}
	h.Set("Access-Control-Allow-Headers", "Authorization, Content-Type, "+api.LastEventIDHeader)
	h.Set("Access-Control-Max-Age", "600")
	w.WriteHeader(http.StatusNoContent)
	return true
}
