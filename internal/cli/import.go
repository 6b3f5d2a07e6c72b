package cli

import (
	"bytes"
	"cmp"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/platform/files"
	"example.com/levee/internal/storage/salvage"
)

// importPatience is how long the storage nodes may take to prove one part of a file.
const importPatience = 2 * time.Minute

func importCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "import FILE",
		Short: "Give a restored network the readings that 'levee salvage' has read",
		Long: `Send the sensors' and instruments' readings in FILE to the control center, which
takes those that prove themselves. Genuine ones that it cannot take are added to
a CSV file. The command lists the lost network's later changes, and asks whether
to repeat its revocations. It is safe to repeat.

Exit status: 0 every holder has proved the readings, 3 a storage node is out or a
revocation has not been repeated, so give it again, 1 error, 2 usage.`,
		Example: "  levee import east-2.salvage --dir restored",
		Args:    cobra.ExactArgs(1),
	}
	im := importer{cmd: cmd, note: noteFlags(cmd), left: map[api.Reading]api.LeftReading{}, reasons: map[string]int{},
		posts: importedPosts{left: map[leftPostRow]bool{}, undeclared: map[string]api.Instrument{}}}
	// This lets a script repeat the revocations. It is off because nothing undoes
	// one. Turn it on where nobody is there to answer. See journal/salvage.md.
	cmd.Flags().BoolVar(&im.yes, "yes", false, "repeat the lost network's revocations without asking")
	leftPath := cmd.Flags().String("csv", "", "the `file` to which readings that cannot be taken are added (default FILE.csv)")
	cmd.RunE = withClient(clusterFlags(cmd), func(_ *cobra.Command, args []string, c *client.Client) error {
		im.client = c
		return im.run(args[0], cmp.Or(*leftPath, args[0]+".csv"))
	})
	return cmd
}

// importer is the state of one import.
type importer struct {
	cmd    *cobra.Command
	client *client.Client
	note   *api.Note
	yes    bool

	parts, unrevoked int
	total            api.Imported
	// left has each reading for the CSV file once, though it is in several logs. reasons counts them.
	left    map[api.Reading]api.LeftReading
	reasons map[string]int
	posts   importedPosts
}

func (im *importer) run(path, leftPath string) error {
	in, err := os.Open(path)
	if err != nil {
		return err
	}
	defer in.Close()
	if err := salvage.Read(in, im.send); err != nil {
		return fmt.Errorf("%s is not all imported: %w", path, err)
	}
	if im.total.New+im.total.Known+len(im.left)+im.posts.genuine() == 0 && im.total.Refused > 0 {
		return fmt.Errorf("no reading in %s is genuine: it is of another network", path)
	}
	im.cmd.Printf("Imported %d readings, which every holder has proved. The file has %d copies of readings that the network had.\n", im.total.New, im.total.Known)
	if im.total.Refused > 0 {
		im.cmd.Printf("Left out %d reports, batches, segments or posts that are not genuine.\n", im.total.Refused)
	}
	var rows [][]string
	for _, r := range im.left {
		rows = append(rows, []string{r.Kind, strconv.Itoa(r.Sensor), strconv.Itoa(r.Subregion), r.Time.String(), fmt.Sprint(r.Value), fmt.Sprint(r.KM), r.Reason})
	}
	if err := errors.Join(im.writeLeft(leftPath, "kind,sensor,subregion,time,value,km,reason\n", rows, im.reasons), im.reportPosts(leftPath)); err != nil {
		return err
	}
	im.cmd.Println("The lost network's alarms, acknowledgements, notes, retirements and enrolments are not imported.")
	im.cmd.Println("Nor are the bands of readings that never reached it: keep its directory if a flood came after the backup.")
	if im.unrevoked > 0 {
		return exitError{statusPending, fmt.Errorf("%d revocations have not been repeated: give the command again, and answer y or give --yes", im.unrevoked)}
	}
	return nil
}

// writeLeft adds the readings that cannot be taken to a file, and says how many there are for each reason.
func (im *importer) writeLeft(path, header string, rows [][]string, reasons map[string]int) error {
	if err := addToCSV(path, header, rows); err != nil {
		return fmt.Errorf("%d readings cannot be taken, and are not written either: %w: give the command again with another --csv", len(rows), err)
	}
	for _, reason := range slices.Sorted(maps.Keys(reasons)) {
		im.cmd.Printf("Wrote %d readings to %s. Of each, %s.\n", reasons[reason], path, plain(reason))
	}
	return nil
}

// addToCSV keeps the rows that the file has, since the disk that they came from may be gone.
func addToCSV(path, header string, left [][]string) error {
	if len(left) == 0 {
		return nil
	}
	text, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	earlier, ours := strings.CutPrefix(string(text), header)
	if len(text) > 0 && (!ours || !bytes.HasSuffix(text, []byte("\n"))) {
		return fmt.Errorf("%s is not as an import wrote it", path)
	}
	rows := bytes.NewBufferString(earlier)
	_ = csv.NewWriter(rows).WriteAll(left) // to memory
	text = []byte(header + strings.Join(slices.Compact(slices.Sorted(strings.Lines(rows.String()))), ""))
	return errors.Join(files.Write(path, text), files.Sync(filepath.Dir(path)))
}

// send returns once every holder has proved a part's readings.
func (im *importer) send(part api.Salvage) error {
	part.Onward = im.total.Onward
	reply, err := im.settle(im.cmd.Context(), part)
	if err != nil {
		return err
	}
	im.total.New, im.total.Known, im.total.Onward = im.total.New+reply.New, im.total.Known+reply.Known, reply.Onward
	for _, r := range reply.Left {
		if _, known := im.left[r.Reading]; !known {
			im.left[r.Reading] = r
			im.reasons[r.Reason]++
		}
	}
	im.total.Refused += reply.Refused
	im.posts.add(reply.Posts)
	if im.parts++; im.parts > 1 || len(reply.Unrepeated) == 0 {
		return nil
	}
	return im.repeat(reply.Unrepeated)
}

// settle sends a part until nothing is pending. The reply counts as new what was so at any try.
func (im *importer) settle(ctx context.Context, part api.Salvage) (*api.Imported, error) {
	fresh, freshPosts := 0, 0
	for pause, giveUpAt := 100*time.Millisecond, time.Now().Add(importPatience); ; pause = min(2*pause, 2*time.Second) {
		reply, err := im.client.Import(ctx, part)
		if err == nil {
			if fresh, freshPosts = max(fresh, reply.New), max(freshPosts, reply.Posts.New); len(reply.Pending) == 0 {
				reply.New, reply.Known = fresh, reply.Known-fresh
				reply.Posts.New, reply.Posts.Known = freshPosts, reply.Posts.New+reply.Posts.Known-freshPosts
				return reply, nil
			}
			err = exitError{statusPending, fmt.Errorf("not every holder of subregions %v has proved the readings: "+
				"give the command again once 'levee status' shows them with all their copies", api.Subregions(reply.Pending))}
		}
		if p := refusal(err); !isPending(err) && (p == nil || !p.Temporary()) || time.Now().After(giveUpAt) {
			return nil, err
		}
		time.Sleep(pause)
	}
}

// repeat lists the lost network's changes, and makes its revocations again if the operator confirms.
func (im *importer) repeat(changes []api.Action) error {
	im.cmd.Println("After the backup, the lost network made these changes. Repeat those that still apply, each rekey and rotation among them:")
	if err := printActions(im.cmd, false, changes); err != nil {
		return err
	}
	revocations := slices.DeleteFunc(changes, func(a api.Action) bool { return a.What != api.VerbRevoke && a.What != api.VerbRevokeToken })
	if !im.yes && len(revocations) > 0 {
		if yes, _ := ask(im.cmd, fmt.Sprintf("Repeat its %d revocations now? Nothing undoes them. [y/N] ", len(revocations))); !yes {
			im.unrevoked = len(revocations)
			return nil
		}
	}
	for _, a := range revocations {
		_, name, _ := strings.Cut(a.Subject, " ")
		note := api.Note{By: im.note.By, Comment: cmp.Or(im.note.Comment, "repeats the lost network's of "+a.At.String())}
		var err error
		if sensor, _ := strconv.Atoi(name); a.What == api.VerbRevoke {
			_, err = im.client.RevokeSensor(im.cmd.Context(), sensor, note)
		} else {
			_, err = im.client.RevokeToken(im.cmd.Context(), name, note)
		}
		switch p := refusal(err); {
		case err == nil:
			im.cmd.Printf("Revoked %s.\n", plain(a.Subject))
		case p != nil && p.Status == http.StatusNotFound && a.What == api.VerbRevoke:
			im.cmd.Printf("This network has no %s. If growth gives that id out again, revoke it then, since its key will be the same.\n", plain(a.Subject))
		case p == nil || p.Status != http.StatusNotFound:
			return fmt.Errorf("cannot revoke %s: %w", plain(a.Subject), err)
		}
	}
	return nil
}
