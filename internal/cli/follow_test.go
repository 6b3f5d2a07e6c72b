package cli

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/client"
)

func TestAWatchThatPollsSaysSoWhileTheServerHangs(t *testing.T) {
	released := make(chan struct{})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/stream") {
			replying(http.StatusBadRequest, api.Problem{Status: http.StatusBadRequest})(w, r)
			return
		}
		select {
		case <-released:
			replying(http.StatusOK, sampleAnswer(api.Complete))(w, r)
		case <-r.Context().Done():
		}
	}))
	defer server.Close()
	c, err := client.New(client.Config{Servers: []string{server.URL}, Token: "token"})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	f, warned := queryFlags{every: time.Second, query: api.Query{Kind: "pressure", From: 1}}, false
	for u, err := range f.updates(t.Context(), c) {
		if !warned && errors.Is(err, client.ErrNoLabel) {
			warned = true
			close(released)
			continue
		}
		if !warned || err != nil || u.Sum.Head().Label != api.Complete {
			t.Errorf("warned is %v, and then came %+v, %v", warned, u.Sum.Head(), err)
		}
		break
	}
}
