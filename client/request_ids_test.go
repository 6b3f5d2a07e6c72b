package client_test

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/client"
)

// changes returns the client's methods that take a request id, so that a new one cannot be left out.
func changes() (found []reflect.Method) {
	for method := range reflect.TypeFor[*client.Client]().Methods() {
		for in := range method.Type.Ins() {
			if in.Kind() != reflect.Struct {
				continue
			}
			if _, has := in.FieldByName("RequestID"); has {
				found = append(found, method)
			}
		}
	}
	return found
}

func TestEveryChangeIsRetriedAsTheSameRequest(t *testing.T) {
	if len(changes()) < 8 {
		t.Fatalf("only %d methods take a request id", len(changes()))
	}
	for _, method := range changes() {
		bodies := make(chan []byte, 2)
		serve := func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodPost {
				body, _ := io.ReadAll(r.Body)
				if bodies <- body; len(bodies) == 1 {
					refuses(http.StatusServiceUnavailable)(w, r)
					return
				}
			}
			_, _ = io.WriteString(w, `{"alarms": [{}]}`)
		}
		args := []reflect.Value{reflect.ValueOf(connect(t, time.Minute, serve, serve)), reflect.ValueOf(t.Context())}
		for len(args) < method.Type.NumIn() {
			args = append(args, reflect.Zero(method.Type.In(len(args))))
		}
		if err := method.Func.Call(args)[1]; !err.IsNil() {
			t.Fatal(method.Name, err)
		}
		var note api.Note
		first, second := <-bodies, <-bodies
		if err := json.Unmarshal(first, &note); err != nil || note.RequestID == "" || string(first) != string(second) {
			t.Errorf("%s was tried as %s and as %s", method.Name, first, second)
		}
	}
}

func TestRulesThatMayHaveBeenAppliedNameTheirRequest(t *testing.T) {
	ids := make(chan string, 1)
	c := connect(t, time.Minute, func(w http.ResponseWriter, r *http.Request) {
		var note api.Note
		_ = json.NewDecoder(r.Body).Decode(&note)
		ids <- note.RequestID
		refuses(http.StatusServiceUnavailable)(w, r)
	})
	if _, err := c.ApplyRules(t.Context(), nil, api.Note{}); err == nil || !strings.Contains(err.Error(), "request id "+<-ids) {
		t.Errorf("the error is %v", err)
	}
}

func TestATokenThatRevokesItselfInAnOutageIsToldThatItIsInForce(t *testing.T) {
	var revoked atomic.Bool
	serve := func(w http.ResponseWriter, r *http.Request) {
		if revoked.Swap(true) {
			refuses(http.StatusUnauthorized)(w, r)
			return
		}
		w.Header().Set("Content-Type", "application/problem+json")
		w.WriteHeader(http.StatusServiceUnavailable)
		_ = json.NewEncoder(w).Encode(api.Problem{Status: http.StatusServiceUnavailable, Type: api.UnstoredProblem})
	}
	_, err := connect(t, time.Minute, serve, serve).RevokeToken(t.Context(), "dana", api.Note{})
	if p, ok := errors.AsType[*api.Problem](err); !ok || p.Type != api.UnstoredProblem {
		t.Error(err)
	}
}
