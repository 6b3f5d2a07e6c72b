package main

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"
)

const recordFile = "record.jsonl"

// An entry is one thing that was sent, and what came back. It has a Command or a Path.
type entry struct {
	Sent, Got time.Time
	// Command is what an operator typed after "levee".
	Command []string `json:",omitempty"`

	Control int    `json:",omitempty"`
	Path    string `json:",omitempty"`
	// Form is how the answer came, if not as plain JSON. Unverified is what was wrong with a proof.
	Form       string `json:",omitempty"`
	Unverified string `json:",omitempty"`
	// Guest is set if the request had the token of that name.
	Guest bool `json:",omitempty"`
	// Stream numbers the connection that brought an Event. Sent is when it was made.
	Stream int64  `json:",omitempty"`
	Event  string `json:",omitempty"`

	Body    json.RawMessage `json:",omitempty"`
	Failure string          `json:",omitempty"`
}

// A recorder writes entries, from any goroutine.
type recorder struct {
	mu  sync.Mutex
	out *json.Encoder
	err error
}

// add records an entry that has just ended.
func (r *recorder) add(e entry, failure error) {
	if e.Got.IsZero() {
		e.Got = time.Now()
	}
	if failure != nil {
		e.Body, e.Failure = nil, failure.Error()
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.err == nil {
		r.err = r.out.Encode(e)
	}
}

// readLines reads a file of JSON lines, without a last one that a kill has torn.
func readLines[T any](path string) (all []T, _ error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	for in := bufio.NewReader(file); ; {
		line, err := in.ReadBytes('\n')
		if errors.Is(err, io.EOF) {
			return all, nil
		}
		var item T
		if err := errors.Join(err, json.Unmarshal(line, &item)); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		all = append(all, item)
	}
}

func readJSON(path string, into any) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return json.Unmarshal(text, into)
}
