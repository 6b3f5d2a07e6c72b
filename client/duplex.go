package client

import (
	"context"
	"io"
	"net/http"
)

// Duplex posts to the first server, and sends what it reads from body while the caller reads the response. It tries no
// other server. Reading body must fail once ctx has ended. Levee's own processes use it for their links.
func (c *Client) Duplex(ctx context.Context, path string, body io.Reader) (io.ReadCloser, error) {
	resp, err := c.send(ctx, c.fleet.Load().servers[0].base, request{method: http.MethodPost, path: path, stream: true, flowing: body})
	if err != nil {
		return nil, err
	}
	if resp.StatusCode == http.StatusOK {
		return resp.Body, nil
	}
	defer resp.Body.Close()
	const longestProblem = 64 << 10
	text, _ := io.ReadAll(io.LimitReader(resp.Body, longestProblem)) // the status says enough without it
	return nil, problemIn(resp.StatusCode, text)
}
