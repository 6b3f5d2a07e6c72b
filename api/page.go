package api

import (
	"errors"
	"fmt"
	"net/url"
	"strconv"
)

// Page asks for a part of a list. A nil Page is all of it.
type Page struct {
	// Limit is the most closed alarms, or actions. Open alarms do not count: every page has them all.
	Limit int
	// Before is the More.Before of the page before, or empty for the first.
	Before string
}

// More says that a page is not the end of its list.
type More struct {
	// Before asks for the next page. Its form may change.
	Before string `json:"before"`
	// Alarms counts the closed alarms on later pages, and Unacknowledged those of them that nobody has acknowledged.
	Alarms         int `json:"alarms,omitempty"`
	Unacknowledged int `json:"unacknowledged,omitempty"`
}

// ParsePage reads the parameters limit and before. It returns nil if neither is given.
func ParsePage(v url.Values) (page *Page, err error) {
	switch limit, failure := strconv.ParseUint(v.Get("limit"), 10, 31); {
	case failure == nil:
		page = &Page{int(limit), v.Get("before")}
	case v.Has("limit"):
		err = fmt.Errorf("limit=%s: give a whole number from 0 to 2,000,000,000", v.Get("limit"))
	case v.Has("before"):
		err = errors.New("before needs a limit")
	}
	return page, err
}

// AddTo is the inverse of ParsePage. It returns v.
func (p *Page) AddTo(v url.Values) url.Values {
	if p != nil {
		if v.Set("limit", strconv.Itoa(p.Limit)); p.Before != "" {
			v.Set("before", p.Before)
		}
	}
	return v
}

// AlarmQuery selects alarms. The zero value selects them all.
type AlarmQuery struct {
	// Subregions and Window select those that have covered one of these, and were open at some time in that.
	Subregions Subregions
	Window     Window
	// ID selects the alarm that has or includes this id.
	ID string
	// Pages of closed alarms begin with the dangers that nobody has acknowledged. Then come the other
	// unacknowledged ones, and then the rest, each from the last to close. Within a page, the oldest is first.
	Page *Page
}

// ActionQuery selects from the operator log. The zero value selects all of it.
type ActionQuery struct {
	// Subregions selects the actions of their shards, and every note.
	Subregions Subregions
	Window     Window
	// Only is empty, or one of the three below.
	Only string
	// Pages begin with the newest actions. Within a page, the oldest is first.
	Page *Page
}

// The parts of the operator log: notes, all but notes, and the actions that have a Revision.
const OnlyNotes, OnlyActions, OnlyRevisions = "notes", "actions", "revisions"
