package cli

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"example.com/levee/api"
	"example.com/levee/client"
)

func sensorsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "sensors",
		Short:   "List silent sensors; retire, enroll or revoke some",
		Example: "  levee sensors\n  levee sensors --state spare --subregions 40\n  levee sensors retire 8123 --comment 'washed away'",
		Args:    cobra.NoArgs,
	}
	find, asJSON := clusterFlags(cmd), addJSONFlag(cmd)
	var places placesValue
	places.add(cmd, "only sensors whose home is one of these")
	state := cmd.Flags().String("state", api.SensorSilent, "silent, reporting, retired, revoked, spare or any")
	completeFlag(cmd, "state", api.SensorSilent, api.SensorReporting, api.SensorRetired, api.SensorRevoked, api.SensorSpare, api.AnySensor)
	cmd.RunE = withClient(find, func(cmd *cobra.Command, _ []string, c *client.Client) error {
		homes, err := places.resolve(cmd.Context(), c)
		if err != nil {
			return err
		}
		list, err := c.Sensors(cmd.Context(), homes, *state)
		if err != nil {
			return err
		}
		noun := "sensor"
		if *state != api.AnySensor {
			noun = *state + " sensor"
		}
		return printSensors(cmd, *asJSON, list, noun)
	})
	cmd.AddCommand(
		rosterCommand(find, asJSON, api.VerbRetire, "Excuse sensors' readings from now on; any sign of life makes the excuse void", "washed away"),
		rosterCommand(find, asJSON, api.VerbEnroll, "Start expecting readings from spare or retired sensors", "deployed at the sluice"),
		rosterCommand(find, asJSON, api.VerbRevoke, "Lock out captured sensors for good: excuse their later readings, and ignore what they claim from now on", "gave two versions"))
	return cmd
}

func printSensors(cmd *cobra.Command, asJSON bool, list *api.Sensors, noun string) error {
	if asJSON {
		return errors.Join(printJSON(cmd, list), partial(list.Coverage))
	}
	heading := count(len(list.Sensors), noun)
	if unheard := slices.DeleteFunc(slices.Clone(list.Sensors), func(s api.Sensor) bool { return !s.Unheard }); len(unheard) > 0 {
		heading += fmt.Sprintf(", %d of them unheard and perhaps working: storage near them is out, or was until lately", len(unheard))
	}
	fmt.Fprintln(cmd.OutOrStdout(), heading)
	t := newTable(cmd.OutOrStdout(), "SENSOR", "KIND", "STATE", "HOME", "LAST HEARD", "IN SUBREGION", "METRES ALONG", "DROPPED")
	for _, s := range list.Sensors {
		if s.Unheard {
			s.State = "unheard"
		}
		heard := "unknown" // its last reading may have expired
		if s.LastHeard != nil {
			heard = timeOrNever(s.LastHeard)
		}
		t.row(s.Sensor, s.Kind, s.State, s.Home, heard, s.Subregion, int(s.X), s.Dropped)
	}
	return errors.Join(t.flush(), partial(list.Coverage))
}

func rosterCommand(find func() (client.Config, error), asJSON *bool, what, short, comment string) *cobra.Command {
	var ids []int
	cmd := &cobra.Command{
		Use: what + " SENSOR...", Short: short,
		Example: fmt.Sprintf("  levee sensors %s 8123 8124 --comment '%s'", what, comment),
		Args: cobra.MatchAll(cobra.MinimumNArgs(1), func(_ *cobra.Command, args []string) error {
			for _, arg := range args {
				id, err := strconv.Atoi(arg)
				if err != nil {
					return fmt.Errorf("%q is not a sensor's number", arg)
				}
				if !slices.Contains(ids, id) {
					ids = append(ids, id)
				}
			}
			return nil
		}),
	}
	note := noteFlags(cmd)
	requestIDFlag(cmd, note)
	cmd.RunE = withClient(find, func(cmd *cobra.Command, _ []string, c *client.Client) error {
		return actOnSensors(cmd, c, ids, what, *note, *asJSON)
	})
	return cmd
}

// ordersAtOnce is how many retirements or enrolments are in flight. Each waits for two disks, and those that wait together share the syncs.
const ordersAtOnce = 64

// outcome is what became of one sensor's order. It is zero if that was not sent.
type outcome struct {
	action *api.Action
	err    error
}

// sendOrders sends the first alone, so that a token which is refused is tried only once.
func sendOrders(cmd *cobra.Command, c *client.Client, ids []int, what string, note api.Note) []outcome {
	outcomes := make([]outcome, len(ids))
	outcomes[0].action, outcomes[0].err = actOnSensor(cmd, c, ids[0], what, note)
	if refusesToken(outcomes[0].err) {
		return outcomes
	}
	var sending errgroup.Group
	if sending.SetLimit(ordersAtOnce); what == api.VerbRevoke { // each is a revision, which goes to every process
		sending.SetLimit(1)
	}
	for i := 1; i < len(ids); i++ {
		sending.Go(func() error {
			if cmd.Context().Err() == nil {
				outcomes[i].action, outcomes[i].err = actOnSensor(cmd, c, ids[i], what, note)
			}
			return nil
		})
	}
	_ = sending.Wait() // each has its own outcome
	return outcomes
}

// actOnSensors goes on after a sensor's failure, since the others may be of another subregion or shard.
func actOnSensors(cmd *cobra.Command, c *client.Client, ids []int, what string, note api.Note, asJSON bool) error {
	done := []api.Action{}
	var pending, failures error
	var left []int
	for i, o := range sendOrders(cmd, c, ids, what, note) {
		id, action, err := ids[i], o.action, o.err
		if action == nil && err == nil {
			failures, left = cmp.Or(failures, cmd.Context().Err()), append(left, id)
			continue
		}
		if err == nil {
			done = append(done, *action)
			continue
		}
		if errors.Is(err, errLacking) {
			done, pending = append(done, *action), err
			continue
		}
		if isPending(err) {
			fmt.Fprintf(cmd.ErrOrStderr(), "Sensor %d is locked out, but no storage node has confirmed that.\n", id)
			pending = exitError{statusPending, errors.New("storage is out. The revocations are in force, and go there by themselves")}
			continue
		}
		failures, left = errors.Join(failures, fmt.Errorf("sensor %d: %w", id, err)), append(left, id)
	}
	if len(ids) > 1 && left != nil {
		fmt.Fprintln(cmd.ErrOrStderr(), "Not done, or not confirmed:", strings.Trim(fmt.Sprint(left), "[]"))
	}
	return errors.Join(printDone(cmd, asJSON, done...), cmp.Or(failures, pending))
}

func refusesToken(err error) bool {
	p := refusal(err)
	return p != nil && (p.Status == http.StatusUnauthorized || p.Status == http.StatusForbidden)
}

func actOnSensor(cmd *cobra.Command, c *client.Client, id int, what string, note api.Note) (*api.Action, error) {
	if what != api.VerbRevoke {
		return c.ActOnSensor(cmd.Context(), id, what, note)
	}
	revised, err := c.RevokeSensor(cmd.Context(), id, note)
	if err != nil {
		return nil, pendingIfUnstored(err)
	}
	warnUnreached(cmd, revised.Reach)
	return &revised.Action, pendingIfLacking(revised.Reach, "repeat the command")
}
