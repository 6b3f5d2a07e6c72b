package cli

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"example.com/levee/api"
	"example.com/levee/client"
)

// clusterFlags adds --dir, --server and --ca to a command and those under it.
// The result finds the cluster that they name.
func clusterFlags(cmd *cobra.Command) func() (client.Config, error) {
	var dir, caFile string
	dirFlag(cmd, &dir)
	servers := cmd.PersistentFlags().StringSlice("server", nil, "control center `URLs`, instead of --dir; the token is read from LEVEE_TOKEN")
	cmd.PersistentFlags().StringVar(&caFile, "ca", "", "PEM `file` of the certificate that signed the servers' own")
	return func() (config client.Config, err error) {
		config = client.Config{Servers: *servers, Token: strings.TrimSpace(os.Getenv("LEVEE_TOKEN"))}
		if len(*servers) == 0 {
			config, err = client.ReadConfig(dir)
		} else if config.Token == "" {
			err = usagef("--server needs the cluster's token in LEVEE_TOKEN; it is in cluster.json")
		}
		if err == nil && caFile != "" {
			var pem []byte
			pem, err = readUpTo(caFile, maxKeyFile)
			config.CA = string(pem)
		}
		return config, err
	}
}

// clientRun is the body of a command that talks to a cluster.
type clientRun func(cmd *cobra.Command, args []string, c *client.Client) error

// withClient makes a RunE. What the server calls a bad request is a usage error.
func withClient(find func() (client.Config, error), run clientRun) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		config, err := find()
		if err != nil {
			return err
		}
		c, err := client.New(config)
		if err != nil {
			return usageError(err)
		}
		defer c.Close()
		err = run(cmd, args, c)
		if p := refusal(err); p != nil && p.Status == http.StatusBadRequest {
			return usagef("%s", p.Detail)
		}
		if errors.Is(err, syscall.ECONNREFUSED) {
			return fmt.Errorf("no control process answered: is 'levee up' running?\n%w", err)
		}
		return err
	}
}

func refusal(err error) *api.Problem {
	var p *api.Problem
	errors.As(err, &p)
	return p
}
