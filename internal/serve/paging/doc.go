// Package paging joins a control process to its webhook. Package webhook decides what to post and when. This one tells it
// where to post, which desks there are and what the shard's alarms are now, and posts the list of open alarms after a loss.
package paging
