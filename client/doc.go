// Package client is the Go client of Levee's HTTP API. It takes several
// control processes and moves between them, so that one dying or hanging
// costs a short delay and no query. A reply is whole or an error.
//
// # Moving between replicas
//
// The client moves to the next replica at once on a broken connection, 429 or 5xx, and within 450 ms if a process is
// silent. After a degraded reply that may lack something, it waits for a better one for 2 s, and twice the time that
// the first took.
package client
