package cli

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"time"

	"github.com/cenkalti/backoff/v5"
	"github.com/spf13/cobra"

	"example.com/levee/api"
	"example.com/levee/client"
)

// statusSkipped is the exit status once everything has been posted but for some damaged rows or messages.
const statusSkipped = 3

func postCommand(find func() (client.Config, error), asJSON *bool) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "post FILE",
		Short: "Post instruments' readings as SenML or CSV; - is standard input",
		Long: `Post a file of SenML in JSON, or of CSV with the columns instrument, time and value.
It succeeds once all of it is on two disks, and is safe to repeat. A bad one is refused whole.

With --lines, each line is a SenML pack of its own, and is posted as it comes. It may also be an
MQTT message with such a payload, as mosquitto_sub -F %j prints it. A bad line
is reported and left out, and the exit status is then 3. Any other is tried until it is confirmed.`,
		Example: `  levee instruments post readings.csv
  mosquitto_sub -t 'levee/#' -q 1 -c -i levee -F %j | levee instruments post --lines -`,
		Args: cobra.ExactArgs(1),
	}
	byLine := cmd.Flags().Bool("lines", false, "post each line as it comes, as from an MQTT subscription")
	cmd.RunE = withClient(find, func(cmd *cobra.Command, args []string, c *client.Client) error {
		in := cmd.InOrStdin()
		if args[0] != "-" {
			file, err := os.Open(args[0])
			if err != nil {
				return usageError(err)
			}
			defer file.Close()
			in = file
		}
		if *byLine {
			return postLines(cmd, c, in)
		}
		body, err := io.ReadAll(io.LimitReader(in, api.MaxPostBytes+1))
		if err != nil {
			return err
		} else if len(body) > api.MaxPostBytes {
			return usagef("a post can have %d MiB: split the file, or give it to 'levee feed'", api.MaxPostBytes>>20)
		}
		posted, err := c.Post(cmd.Context(), body)
		switch {
		case err != nil:
			return err
		case *asJSON:
			return printJSON(cmd, posted)
		case posted.AwaitsStorage:
			cmd.PrintErrln("Storage is out, so only control processes have these readings until it is back.")
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "%s of %s confirmed\n", count(posted.Readings, "reading"), count(posted.Instruments, "instrument"))
		return err
	})
	return cmd
}

// forever is a patience without an end.
const forever = 0

// persist repeats a request until it succeeds, is refused for good or the patience is over. It says when it begins to fail, and when that ends.
func persist[T any](cmd *cobra.Command, patience time.Duration, request func() (T, error)) (T, error) {
	failed := false
	result, err := backoff.Retry(cmd.Context(), func() (T, error) {
		result, err := request()
		if p := refusal(err); p != nil && !p.Temporary() {
			return result, backoff.Permanent(err)
		}
		if err != nil && !failed && cmd.Context().Err() == nil {
			failed = true
			cmd.PrintErrf("levee: trying again: %s\n", plainLines(err.Error()))
		}
		return result, err
	}, backoff.WithBackOff(&backoff.ExponentialBackOff{InitialInterval: 200 * time.Millisecond, MaxInterval: 5 * time.Second, Multiplier: 2, RandomizationFactor: 0.2}), backoff.WithMaxElapsedTime(patience))
	if failed && err == nil {
		cmd.PrintErrln("levee: the control center answers again")
	}
	return result, err
}

// pause returns early if the context ends.
func pause(ctx context.Context, d time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
}

// inputLine is one that is not blank.
type inputLine struct {
	number int
	text   []byte
}

// payloadOf returns that of an MQTT message in JSON, and any other line as it is. A bare payload could have several lines.
func payloadOf(line []byte) []byte {
	var message struct{ Topic, Payload string }
	if line[0] == '{' && json.Unmarshal(line, &message) == nil && message.Topic != "" {
		return []byte(message.Payload)
	}
	return line
}

// linesAtOnce is how many of the lines that have come go in one post.
const linesAtOnce = 1000

func postLines(cmd *cobra.Command, c *client.Client, in io.Reader) error {
	lines, readErr := make(chan inputLine, linesAtOnce), make(chan error, 1)
	go func() {
		defer close(lines)
		reader := bufio.NewReader(in)
		for number := 1; ; number++ {
			text, err := reader.ReadBytes('\n')
			if text = bytes.TrimSpace(text); len(text) > 0 {
				lines <- inputLine{number, payloadOf(text)}
			}
			if err != nil {
				readErr <- err
				return
			}
		}
	}()
	poster := linePoster{cmd: cmd, client: c}
	for {
		var some []inputLine
		select {
		case <-cmd.Context().Done():
			return cmd.Context().Err()
		case first, open := <-lines:
			if !open {
				return poster.finish(<-readErr)
			}
			some = append(some, first)
		}
		for range min(len(lines), linesAtOnce-1) {
			some = append(some, <-lines)
		}
		if err := poster.post(some); err != nil {
			return err
		}
	}
}

type linePoster struct {
	cmd               *cobra.Command
	client            *client.Client
	readings, refused int
}

// post finds the bad ones among some lines by halving, so that they hold up no other.
func (p *linePoster) post(lines []inputLine) error {
	var body []byte
	for _, l := range lines {
		body = append(append(body, l.text...), '\n')
	}
	posted, err := persist(p.cmd, forever, func() (*api.Posted, error) { return p.client.Post(p.cmd.Context(), body) })
	switch fault := refusal(err); {
	case err == nil:
		p.readings += posted.Readings
	case fault == nil || fault.Status == http.StatusUnauthorized:
		return err
	case len(lines) > 1:
		if err := p.post(lines[:len(lines)/2]); err != nil {
			return err
		}
		return p.post(lines[len(lines)/2:])
	default:
		p.refused++
		p.cmd.PrintErrf("levee: message %d is left out: %s\n  %.200s\n", lines[0].number, plain(fault.Detail), plain(string(lines[0].text)))
	}
	return nil
}

func (p *linePoster) finish(readErr error) error {
	fmt.Fprintf(p.cmd.OutOrStdout(), "%s confirmed, %s left out\n", count(p.readings, "reading"), count(p.refused, "message"))
	switch {
	case !errors.Is(readErr, io.EOF):
		return readErr
	case p.refused > 0:
		return exitError{status: statusSkipped}
	}
	return nil
}
