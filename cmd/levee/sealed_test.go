package main

import (
	"bytes"
	"encoding/base64"
	"encoding/csv"
	"encoding/hex"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/platform/files"
	"example.com/levee/internal/proto/roster"
)

// elsewhere is levee for somebody on another machine, who has no spare of any recovery key, and who may type something.
func elsewhere(t *testing.T, status int, typed string, args ...string) string {
	t.Helper()
	c := beginBy(t, func(program string, args ...string) *exec.Cmd {
		c := exec.Command("env", append([]string{"XDG_CONFIG_HOME=" + t.TempDir(), program}, args...)...)
		c.Stdin = strings.NewReader(typed)
		return c
	}, args...)
	if <-c.exited; c.ProcessState.ExitCode() != status {
		t.Fatalf("levee %s: %v, want status %d", strings.Join(args, " "), c.ProcessState, status)
	}
	return c.output.String()
}

func requireSays(t *testing.T, said string, phrases ...string) {
	t.Helper()
	for _, phrase := range phrases {
		if !strings.Contains(said, phrase) {
			t.Errorf("%q is not in: %s", phrase, said)
		}
	}
}

// secretsOf returns those of a network on one machine, by name.
func secretsOf(t *testing.T, dir string) map[string][]byte {
	d, err := deploy.Open(dir)
	if err != nil {
		t.Fatal(err)
	}
	operator, _ := d.Operator()
	authority, _ := d.Authority()
	secrets := map[string][]byte{
		"the Authority's secret": authority.Secret[:], "its signer": authority.Signer().Seed(), "the webhook's key": []byte(authority.Webhook(roster.DistrictID{})),
		"the operator's token": []byte(operator.Access.Token), "the viewer's token": []byte(operator.Access.ViewerToken),
	}
	addPEM := func(name, text string) {
		block, _ := pem.Decode([]byte(text))
		secrets[name], secrets[name+" as PEM"] = block.Bytes, []byte(strings.Split(text, "\n")[2])
	}
	addPEM("the root", operator.CA.Key)
	for _, who := range d.On("") {
		k, err := d.ReadKeys(who)
		if err != nil {
			t.Fatal(err)
		}
		addPEM(fmt.Sprint("the identity of ", who), k.Identity.Key)
		if k.Storage != nil {
			secrets[fmt.Sprint("the signer of ", who)], secrets[fmt.Sprint("the receipts of ", who)] = k.Storage.Signer[:30], k.Storage.Receipt[:]
		}
		for id, own := range k.Sensors {
			secrets[fmt.Sprint("sensor ", id)] = own.Own[:]
		}
	}
	return secrets
}

// findSecrets looks in every file for each secret, in every form that Levee writes bytes in. It returns a path for each that it finds.
func findSecrets(t *testing.T, folder string, secrets map[string][]byte) map[string]string {
	found := map[string]string{}
	err := filepath.WalkDir(folder, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		for name, secret := range secrets {
			numbers := strings.ReplaceAll(strings.Trim(fmt.Sprintf("%d", secret), "[]"), " ", ",")
			for _, form := range []string{string(secret), hex.EncodeToString(secret), base64.StdEncoding.EncodeToString(secret), numbers} {
				if bytes.Contains(content, []byte(form)) {
					found[name] = path
				}
			}
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return found
}

// requireInTable requires each of an answer's rows in a CSV file, once, and no other row of its window.
func requireInTable(t *testing.T, path string, answer *api.Answer) (proofs map[string]int) {
	t.Helper()
	text, _ := os.ReadFile(path)
	rows, err := csv.NewReader(bytes.NewReader(text)).ReadAll()
	if err != nil || len(rows) == 0 {
		t.Fatalf("%s has %d rows: %v", path, len(rows), err)
	}
	var got, want []string
	proofs = map[string]int{}
	for _, row := range rows[1:] {
		if row[0] == "pressure" && row[3] > answer.From.String() && row[3] < answer.Watermark.String() {
			got = append(got, strings.Join(row[1:6], " "))
			proofs[row[6]]++
		}
	}
	for _, r := range answer.Readings {
		if r.Time < answer.Watermark {
			want = append(want, fmt.Sprint(r.Sensor, " ", r.Subregion, " ", r.Time, " ", r.Value, " ", r.KM))
		}
	}
	slices.Sort(got)
	slices.Sort(want)
	if len(want) == 0 || !slices.Equal(got, want) {
		t.Errorf("%s has %v, want %v", path, got, want)
	}
	return proofs
}

func TestABackupHasNoSecretAndGivesItsReadingsWithoutItsKey(t *testing.T) {
	t.Parallel()
	addresses := []string{"http://127.0.0.1:1/in-the-scenario", "http://127.0.0.1:1/in-a-flag", "http://127.0.0.1:1/in-a-setting"}
	_, r := up(t, t.TempDir(), small, "--set", "deployment.webhook="+addresses[0], "--set", "deployment.shard_size=2", "--webhook", addresses[1])
	r.awaitComplete()
	var added struct{ Token string }
	if err := json.Unmarshal([]byte(levee(t, 0, "tokens", "add", "dana", "--role", "operator", "--json", "--dir", r.dir)), &added); err != nil {
		t.Fatal(err)
	}
	r.untilDone("settings", "set", "webhook="+addresses[2], "--dir", r.dir)
	before := r.answerSince()
	saved := backUp(t, r.dir)

	secrets, key := secretsOf(t, r.dir), strings.Fields(levee(t, 0, "recovery-key", "show", "--dir", r.dir))
	secrets["a named token"], secrets["the recovery key"] = []byte(added.Token), []byte(key[len(key)-1])
	for _, address := range addresses {
		secrets[address] = []byte(address)
	}
	if found := findSecrets(t, saved, secrets); len(found) > 0 {
		t.Errorf("the backup has %v", found)
	}

	table := filepath.Join(t.TempDir(), "readings.csv")
	elsewhere(t, 0, "", "salvage", saved, "--csv", table)
	requireInTable(t, table, before)
	elsewhere(t, 1, "", "salvage", saved, "--csv", table)
	requireSays(t, elsewhere(t, 1, "", "salvage", saved, "--out", table+".salvage"), "--csv")

	unsealed := filepath.Join(t.TempDir(), "unsealed")
	elsewhere(t, 0, "", "recovery-key", "unseal", saved, "--recovery-key", filepath.Join(r.dir, deploy.RecoveryKeyFile), "--out", unsealed)
	found := findSecrets(t, unsealed, secrets)
	for _, name := range []string{"the root as PEM", "the Authority's secret", "the operator's token", "the signer of storage 1", "sensor 3", addresses[0], addresses[1]} {
		if found[name] == "" {
			t.Errorf("%s is not found even where it is in the clear", name)
		}
	}

	// The directory goes, as it often does to make room for the restore. The key must not go with it.
	restored := t.TempDir()
	requireSays(t, elsewhere(t, 0, "", "restore", saved, "--recovery-key", filepath.Join(r.dir, deploy.RecoveryKeyFile), "--dir", restored), "posts its alarms")
	requireSays(t, elsewhere(t, 0, "", "recovery-key", "show", "--dir", restored), key[len(key)-1])
}

func TestAThiefOfABackupGivesNoOrders(t *testing.T) {
	t.Parallel()
	s := newSite(t, []string{"hq-1 0 control", "hq-2 1 control", "a 2 storage,radio,sensors", "b 3 storage", "c 4 storage"})
	saved, stolen := backUp(t, s.dir), filepath.Join(t.TempDir(), "stolen")
	requireSays(t, levee(t, 0, "status", "--dir", s.dir), "only on this machine")

	for _, flags := range [][]string{{"--authority-only"}, {"--practice"}, nil} {
		requireSays(t, elsewhere(t, 1, "", append([]string{"restore", saved, "--dir", stolen}, flags...)...), "recovery key age1", "levee salvage")
	}
	if _, err := os.Stat(stolen); err == nil {
		t.Error("a restore without the key has written something")
	}
	if err := os.CopyFS(stolen, os.DirFS(filepath.Join(saved, deploy.BackupPlanDir))); err != nil {
		t.Fatal(err)
	}
	elsewhere(t, 1, "", "tokens", "rotate", "operator", "--dir", stolen)
	listed(t, 0, "tokens", "list", "--dir", s.dir)

	first := levee(t, 0, "recovery-key", "show", "--dir", s.dir)
	levee(t, 0, "recovery-key", "new", "--dir", s.dir)
	both, beside := levee(t, 0, "recovery-key", "show", "--dir", s.dir), filepath.Join(t.TempDir(), "levee.key")
	s.writeFile(beside, []byte(both))
	requireSays(t, levee(t, 1, "recovery-key", "confirm", beside, "--dir", s.dir), "would be lost with this machine")
	elsewhere(t, 1, first, "recovery-key", "confirm", "-", "--dir", s.dir)
	elsewhere(t, 0, both, "recovery-key", "confirm", "-", "--dir", s.dir)
	if err := os.Remove(filepath.Join(s.dir, deploy.RecoveryKeyFile)); err != nil {
		t.Fatal(err)
	}
	later := backUp(t, s.dir)
	if said := levee(t, 0, "status", "--dir", s.dir); strings.Contains(said, "recovery") {
		t.Errorf("after the copy was confirmed: %s", said)
	}

	authority := filepath.Join(t.TempDir(), "authority")
	requireSays(t, elsewhere(t, 1, first, "restore", later, "--authority-only", "--recovery-key", "-", "--dir", authority), "You gave age1")
	elsewhere(t, 0, both, "restore", saved, "--authority-only", "--recovery-key", "-", "--dir", t.TempDir())
	elsewhere(t, 0, both, "restore", later, "--authority-only", "--recovery-key", "-", "--dir", authority)
	s.untilDone("tokens", "rotate", "operator", "--dir", authority)
}

func TestTheBackupsOfEveryReleaseGiveTheirReadings(t *testing.T) {
	t.Parallel()
	for _, archive := range []string{"backups/99ce283", "backups/2a44dd6", "backups/ae4e430", "release-0.5.0/data", "backups/49f4b48"} {
		path := unpackRelease(t, archive)
		table := filepath.Join(path, "readings.csv")
		levee(t, 0, "salvage", filepath.Join(path, "backup"), "--csv", table)
		if proofs := requireInTable(t, table, answerIn(t, filepath.Join(path, "pressure.json"))); proofs["signed"] == 0 || proofs["unchecked"] == 0 {
			t.Errorf("%s has %v", archive, proofs)
		}
	}
}

func TestADamagedBackupGivesTheRestOfItsReadings(t *testing.T) {
	t.Parallel()
	path := unpackRelease(t, "backups/49f4b48")
	saved, table := filepath.Join(path, "backup"), filepath.Join(path, "readings.csv")
	if err := files.Write(filepath.Join(saved, "shard-0", "000000000.piece"), []byte("a bad sector")); err != nil {
		t.Fatal(err)
	}
	requireSays(t, levee(t, 3, "salvage", saved, "--csv", table), "000000000.piece is missing or damaged", "1 kept answer")
	requireInTable(t, table, answerIn(t, filepath.Join(path, "pressure.json")))
	levee(t, 0, "verify", table+".kept", "--key", filepath.Join(saved, "plan", "public.json"))
}
