package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/platform/files"
	"example.com/levee/internal/proto/message"
)

// alwaysInDanger keeps an alarm open in every subregion.
var alwaysInDanger = []string{"--set", "danger=[{name: wet, above: 1}]"}

// pin makes the master key, and gives some machines their pins as an operator would. It returns the key's folder.
func (s *site) pin(folder string, hosts ...string) string {
	s.Helper()
	if folder == "" {
		folder = filepath.Join(s.TempDir(), "master")
		requireSays(s.T, levee(s.T, 3, "master-key", folder, "--dir", s.dir), "Made the master key")
	}
	for _, host := range hosts {
		text, err := os.ReadFile(deploy.PinPath(folder, host))
		if err != nil {
			s.Fatal(err)
		}
		s.writeFile(filepath.Join(s.shares[host], deploy.PinFile), text)
	}
	return folder
}

// onlyDials takes a machine's port before it starts, so that it can be called only on its lines, as behind NAT.
func (s *site) onlyDials(host string) {
	d := s.placement()
	h, _ := d.Host(host)
	taken, err := net.Listen("tcp", d.SupervisorAddress(h))
	if err != nil {
		s.Fatal(err)
	}
	s.Cleanup(func() { _ = taken.Close() })
	go func() {
		for conn, err := taken.Accept(); err == nil; conn, err = taken.Accept() {
			_ = conn.Close()
		}
	}()
}

func (s *site) replaceRoot(status int, master string, flags ...string) string {
	s.Helper()
	said := levee(s.T, status, append([]string{"replace-root", "--master-key", master, "--dir", s.dir}, flags...)...)
	s.running = open(s.T, s.dir)
	return said
}

// steal returns the directory that a thief makes from a backup and its recovery key.
func (s *site) steal() string {
	s.Helper()
	saved, stolen := backUp(s.T, s.dir), filepath.Join(s.TempDir(), "stolen")
	elsewhere(s.T, 0, levee(s.T, 0, "recovery-key", "show", "--dir", s.dir), "restore", saved, "--authority-only", "--recovery-key", "-", "--dir", stolen)
	return stolen
}

// addToken returns a new operator's token.
func (r running) addToken(name string) string {
	r.Helper()
	return regexp.MustCompile(`[A-Z2-7]{26,}`).FindString(levee(r.T, 0, "tokens", "add", name, "--role", "operator", "--dir", r.dir))
}

// requireEnded requires every process of the control center to refuse some tokens.
func (r running) requireEnded(tokens ...string) {
	r.Helper()
	info := r.info()
	for _, url := range slices.Concat(info.Control, info.Standbys, info.Gateways) {
		for _, token := range tokens {
			one, err := client.New(client.Config{Servers: []string{url}, Token: token, CA: info.CA})
			if err != nil {
				r.Fatal(err)
			}
			_, err = one.Note(r.Context(), api.PlacedNote{Note: api.Note{By: "thief", Comment: "mine"}})
			if p, _ := errors.AsType[*api.Problem](err); p == nil || p.Status != 401 {
				r.Errorf("%s answers a token of the old root with %v", url, err)
			}
			one.Close()
		}
	}
}

// past is what a network has told, and must go on telling.
type past struct {
	answer  *api.Answer
	alarm   api.Alarm
	actions []api.Action
	// signed has a proof, an export and the kept answers.
	signed string
}

func (r running) danger(subregion int) (found api.Alarm) {
	r.Helper()
	eventually(r.T, "a danger", func() bool {
		all, err := r.client.Alarms(r.Context(), subregion)
		if err != nil {
			return false
		}
		i := slices.IndexFunc(all.Alarms, func(a api.Alarm) bool { return a.Kind == api.Danger })
		if i >= 0 {
			found = all.Alarms[i]
		}
		return i >= 0
	})
	return found
}

func (r running) actions() (log *api.Actions) {
	r.Helper()
	eventually(r.T, "the whole operator log", func() (whole bool) {
		var err error
		log, err = r.client.Actions(r.Context())
		return err == nil && len(log.Unreachable) == 0
	})
	return log
}

// save gives a command that writes a signed answer, which may have gaps.
func (r running) save(args ...string) {
	r.Helper()
	eventually(r.T, "an answer for levee "+args[0], func() bool {
		c := begin(r.T, append(args, "--dir", r.dir)...)
		<-c.exited
		return c.ProcessState.Success() || c.ProcessState.ExitCode() == 3
	})
}

func (r running) makePast() past {
	r.Helper()
	p := past{answer: r.awaitComplete(), alarm: r.danger(0), signed: r.TempDir()}
	r.untilDone("alarms", "ack", p.alarm.ID, "--comment", "patrol sent", "--dir", r.dir)
	r.untilDone("note", "evacuate", "--keep", "pressure", "--dir", r.dir)
	listed(r.T, 0, "actions", "--save", filepath.Join(p.signed, "kept"), "--dir", r.dir)
	r.save("query", "pressure", "--last", "5s", "--proof", filepath.Join(p.signed, "proof.json"))
	window := []string{"--from", p.answer.From.UTC().Format(time.RFC3339Nano), "--to", p.answer.Watermark.UTC().Format(time.RFC3339Nano)}
	r.save(append([]string{"export", "--out", filepath.Join(p.signed, "export")}, window...)...)
	p.actions = r.actions().Actions
	return p
}

func (r running) requirePast(p past) {
	r.Helper()
	r.requireRows(p.answer)
	if now := r.danger(0); now.ID != p.alarm.ID {
		r.Errorf("the danger %s has become %s", p.alarm.ID, now.ID)
	}
	log := r.actions().Actions
	for _, a := range p.actions {
		if !slices.ContainsFunc(log, func(b api.Action) bool { return reflect.DeepEqual(a, b) }) {
			r.Errorf("the operator log has lost %+v", a)
		}
	}
	if slices.ContainsFunc(log, func(a api.Action) bool { return a.What == api.VerbWithdraw && a.Subject == p.alarm.ID }) {
		r.Errorf("an acknowledgement from before the replacement is withdrawn: %+v", log)
	}
	again := r.TempDir()
	r.untilDone("actions", "--save", again, "--dir", r.dir)
	for _, key := range []string{"public.json", "authority.json"} {
		requireSays(r.T, levee(r.T, 0, "verify", p.signed, again, "--key", filepath.Join(r.dir, key)), "files verified", "every Parquet file", "before the root was replaced")
	}
}

// holdings returns the keys and the plan of every machine, and the ids of the network's revisions.
func (s *site) holdings() map[string]string {
	s.Helper()
	all := map[string]string{}
	for _, share := range s.shares {
		for _, pattern := range []string{"*/*/keys.json", "machine.json", "network.json", deploy.PinFile, "new-share.json"} {
			paths, _ := filepath.Glob(filepath.Join(share, pattern))
			for _, path := range paths {
				text, _ := os.ReadFile(path)
				all[path] = string(text)
			}
		}
	}
	all["log"] = fmt.Sprintf("%+v", s.actions().Actions)
	return all
}

// requireNoOrders has the holder of an old root give every command that changes a network. He has been told the new CA, which is no secret.
func (s *site) requireNoOrders(stolen string, machines []string) {
	s.Helper()
	before := s.holdings()
	var info deploy.Info
	if err := files.ReadJSON(filepath.Join(stolen, deploy.InfoFile), &info); err != nil {
		s.Fatal(err)
	}
	info.CA += s.info().CA
	text, _ := json.Marshal(info)
	s.writeFile(filepath.Join(stolen, deploy.InfoFile), text)
	rules, master := filepath.Join(s.TempDir(), "rules.yaml"), filepath.Join(s.TempDir(), "master")
	s.writeFile(rules, []byte("danger: [{above: 300}]"))
	levee(s.T, 3, "master-key", master, "--dir", stolen)
	var tries []*command
	for _, words := range [][]string{
		{"tokens", "add", "mallory", "--role", "operator"}, {"tokens", "list"}, {"query", "pressure"}, {"note", "all is well"}, {"rules", "apply", rules},
		{"sensors", "revoke", "3"}, {"sensors", "retire", "4"}, {"alarms", "clear", s.danger(0).ID}, {"alarms", "webhook-secret"}, {"backup", filepath.Join(s.TempDir(), "again")},
		{"tokens", "rotate", "operator"}, {"rekey", "storage", "0"}, {"rekey", "control", "0"}, {"revisions", "publish"}, {"settings", "set", "retention=5h", "--yes"},
		{"grow", "--spares", "3"}, {"hosts", "apply", s.list(machines...)}, {"upgrade", "--discard-copies"}, {"replace-root", "--master-key", master, "--leave-behind"},
	} {
		own := filepath.Join(s.TempDir(), "stolen") // so that no command waits for another's lock
		if err := os.CopyFS(own, os.DirFS(stolen)); err != nil {
			s.Fatal(err)
		}
		tries = append(tries, begin(s.T, append(words, "--dir", own)...))
	}
	for _, c := range tries {
		if <-c.exited; !slices.Contains([]int{1, 3}, c.ProcessState.ExitCode()) {
			s.Errorf("the thief's levee %v gives %v: %s", c.Args[1:], c.ProcessState, &c.output)
		}
	}
	for name, after := range s.holdings() {
		if before[name] != after {
			s.Errorf("the thief has changed %s", name)
		}
	}
}

var rootMachines = []string{"hq-1 0 control", "hq-2 1 control", "a 2 storage,radio,sensors", "b 3 storage", "c 4 storage"}

// planPinnable starts rootMachines, with b behind NAT.
func planPinnable(t *testing.T, flags ...string) *site {
	s := &site{running{T: t, dir: t.TempDir()}, freePorts(t, 70), map[string]string{}, map[string]*command{}}
	levee(t, 0, slices.Concat([]string{"init", small, "--dir", s.dir, "--record", "--start-in", "8s", "--hosts", s.list(rootMachines...)}, alwaysInDanger, flags)...)
	s.onlyDials("b")
	s.start("hq-1", "hq-2", "a", "b", "c")
	s.running = open(t, s.dir)
	return s
}

func TestAnOldBackupGivesNoOrdersOnceTheRootIsReplaced(t *testing.T) {
	t.Parallel()
	s := planPinnable(t, "--set", "deployment.standby=true", "--set", "deployment.gateways=2")
	master := s.pin("", "hq-1", "hq-2", "a", "b")
	before, named := s.makePast(), s.addToken("dana")
	oldSecret, err := s.client.WebhookSecret(t.Context())
	if err != nil {
		t.Fatal(err)
	}

	// The thief locks the operator out, and a storage node too.
	stolen, first := s.steal(), s.info().Access
	s.untilDone("tokens", "rotate", "operator", "--by", "mallory", "--dir", stolen)
	s.untilDone("rekey", "storage", "1", "--by", "mallory", "--dir", stolen)
	thief := open(t, stolen)
	added := thief.addToken("mallory")
	s.requireRefused(0, first.Token)

	requireSays(t, s.replaceRoot(3, master), "c does not answer: it has no pin", "--leave-behind")
	if s.info().CA != first.CA {
		t.Fatal("the root is replaced, though a machine at work has no pin")
	}
	s.pin(master, "c")
	s.untilDone("master-key", master, "--dir", s.dir)
	requireSays(t, s.replaceRoot(0, master), "rekey storage 1, by mallory", "5 of 5 machines have the new root")
	s.requireEveryReading(before.answer)
	s.requirePast(before)
	s.requireReserves(1, 2)
	s.requireEnded(first.Token, first.ViewerToken, named, added, thief.info().Token)
	s.requireNoOrders(stolen, rootMachines)
	if secret, err := s.client.WebhookSecret(t.Context()); err != nil || secret.Secret == oldSecret.Secret {
		t.Errorf("the thief can sign the webhook's events, or %v", err)
	}

	// The thief's recovery key opens no later backup, and the new root can do all that the old could.
	saved := backUp(t, s.dir)
	requireSays(t, elsewhere(t, 1, levee(t, 0, "recovery-key", "show", "--dir", stolen), "restore", saved, "--authority-only", "--recovery-key", "-", "--dir", t.TempDir()), "You gave age1")
	s.untilDone("hosts", "apply", s.list(rootMachines...), "--dir", s.dir)
	s.untilDone("rekey", "storage", "2", "--dir", s.dir)
	requireSays(t, levee(t, 3, "master-key", master, "--dir", s.dir), "c does not answer: its pin is from before it was rekeyed")
	s.pin(master, "b", "c")
	s.lose("b")
	s.start("b")
	for _, name := range []string{"keys.json", "keys.json.sha256"} {
		text, _ := os.ReadFile(filepath.Join(s.dir, "hosts/c/storage/2", name))
		s.writeFile(filepath.Join(s.shares["c"], "storage/2", name), text)
	}
	levee(t, 0, "fault", "restart", "storage", "2", "--dir", s.shares["c"])
	s.untilDone("master-key", master, "--dir", s.dir)
	s.untilDone("tokens", "rotate", "viewer", "--dir", s.dir)
	if _, err := s.with(0, s.addToken("dana2")).Tokens(t.Context()); err != nil {
		t.Errorf("a new named token gets %v", err)
	}
	s.requireEveryReading(before.answer)

	s.lose("hq-1", "hq-2", "a", "b", "c")
	s.dir, s.shares = filepath.Join(t.TempDir(), "restored"), map[string]string{}
	levee(t, 0, "restore", saved, "--dir", s.dir)
	s.start("hq-1", "hq-2", "a", "b", "c")
	s.running = open(t, s.dir)
	s.requirePast(before)
	s.requireEnded(first.Token, named, added)
	requireSays(t, levee(t, 1, "replace-root", "--master-key", master, "--dir", s.dir), "a restore lies between")
}

func TestAMachineThatWasDownBringsInNoOrderOfTheThief(t *testing.T) {
	t.Parallel()
	s := planPinnable(t, "--subregions", "6")
	master := s.pin("", "hq-1", "hq-2", "a", "b", "c")
	before, stolen := s.makePast(), s.steal()
	s.untilDone("master-key", master, "--dir", s.dir)
	s.lose("hq-2", "b")
	requireSays(t, s.replaceRoot(3, master, "--leave-behind"), "The old root still rules hq-2, b")
	tokens := s.info().Access
	s.awaitComplete(0)
	eventually(t, "a cut of the late node's office log, made without it", func() bool {
		log, _ := os.ReadFile(filepath.Join(s.shares["hq-1"], "control/0", deploy.LogFile))
		return strings.Contains(string(log), `former signers" subregion=1 `)
	})

	// The two come back under the old root, and the thief finds them first.
	s.start("hq-2", "b")
	thief := open(t, stolen)
	late, seen := thief.with(1, thief.info().Token), s.danger(1)
	signedAt := api.TimeOf(time.Now())
	eventually(t, "the end of the doubt about what came first", func() bool { return time.Since(signedAt.UTC()) > 6*time.Second })
	eventually(t, "the thief's orders on the late machine", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		_, _ = late.ActOnAlarm(ctx, seen.ID, api.VerbAck, api.Note{By: "mallory", RequestID: "ack"})
		_, _ = late.ApplyRules(ctx, []api.Rule{}, api.Note{By: "mallory", RequestID: "rules"})
		log, err := late.Actions(ctx)
		did := func(what string) bool {
			return slices.ContainsFunc(log.Actions, func(a api.Action) bool { return a.What == what && a.By == "mallory" })
		}
		return err == nil && did(api.VerbAck) && did(api.VerbRules)
	})

	requireSays(t, s.replaceRoot(0, master), "Finishing the replacement", "Restarting 2 of 5", "do not count", "by mallory")
	if now := s.info().Access; now.Token != tokens.Token || now.CA != tokens.CA {
		t.Error("the command that finishes a replacement has made another")
	}
	s.requireEveryReading(before.answer)
	eventually(t, "the withdrawal of the thief's acknowledgement", func() bool {
		return slices.ContainsFunc(s.actions().Actions, func(a api.Action) bool { return a.What == api.VerbWithdraw && a.Subject == seen.ID })
	})
	for control := range 2 {
		if rules, err := s.with(control, tokens.Token).Rules(t.Context()); err != nil || rules.Applied != nil {
			t.Errorf("control %d has the rules %+v (%v)", control, rules, err)
		}
	}
	s.requireEnded(thief.info().Token)
}

func TestAReplacementSurvivesACrashAtEachStepAndAnotherFromAnOlderDirectory(t *testing.T) {
	t.Parallel()
	s := planPinnable(t)
	master := s.pin("", "hq-1", "hq-2", "a", "b", "c")
	before, older := s.makePast(), s.steal()
	s.untilDone("master-key", master, "--dir", s.dir)
	old := open(t, older)
	exists := func(path ...string) func() bool {
		return func() bool { _, err := os.Stat(filepath.Join(path...)); return err == nil }
	}
	var said string
	killOnce := func(reached func() bool) {
		c := begin(t, "replace-root", "--master-key", master, "--dir", s.dir)
		for !reached() && alive(c.Process.Pid) {
			time.Sleep(time.Millisecond)
		}
		c.end(syscall.SIGKILL)
		said += c.output.String()
	}
	killOnce(func() bool { return exists(s.dir, "new-root.json")() || exists(s.dir, "replacing-root.json")() })

	// The network still runs under the old root, and what it confirms meanwhile must count.
	rules := filepath.Join(t.TempDir(), "rules.yaml")
	s.writeFile(rules, []byte("danger: [{name: wet, above: 1}, {name: meanwhile, above: 200}]"))
	old.untilDone("rules", "apply", rules, "--dir", older)
	killOnce(exists(s.shares["c"], "new-share.json"))
	killOnce(exists(s.shares["c"], "root-taken.json"))
	requireSays(t, said+s.replaceRoot(0, master), "while the root was being replaced", "danger rules (2), by operator")
	requireSays(t, levee(t, 0, "rules", "--dir", s.dir), "meanwhile")
	s.requireEveryReading(before.answer)
	s.untilDone("note", "between the two", "--dir", s.dir)
	before.actions = s.actions().Actions

	// That directory is stolen too, and the operator is left with one that knows nothing of its root.
	stolen, second := s.dir, s.info().Access
	s.dir = older
	s.replaceRoot(0, master)
	s.requireEveryReading(before.answer)
	s.requirePast(before)
	s.requireEnded(second.Token, second.ViewerToken)
	s.requireNoOrders(stolen, rootMachines)
}

func TestSealedHistoryOutlastsANewRootAndTheLossOfBothReplicas(t *testing.T) {
	t.Parallel()
	supervisor, r := up(t, t.TempDir(), slices.Concat([]string{small, "--past", "10m", "--set", "protocol.seal_after=1m", "--set", "deployment.standby=true"}, alwaysInDanger)...)
	before, first := r.makePast(), r.info().Access
	sealed := r.ask(api.Query{Kind: "pressure", From: api.TimeOf(time.Now().Add(-8 * time.Minute)), To: api.TimeOf(time.Now().Add(-6 * time.Minute))})
	declared, posted, at := filepath.Join(t.TempDir(), "instruments.yaml"), filepath.Join(t.TempDir(), "river.csv"), time.Now().UTC().Add(-time.Hour).Truncate(time.Hour)
	r.writeFile(declared, fmt.Appendf(nil, "instruments: [{name: river, quantity: level, unit: m, km: 0.15, interval: 1h, from: %s}]", at.Format("2006-01-02 15:04")))
	r.writeFile(posted, fmt.Appendf(nil, "instrument,time,value\nriver,%d,2.517\n", at.Unix()))
	r.untilDone("instruments", "apply", declared, "--dir", r.dir)
	r.untilDone("instruments", "post", posted, "--dir", r.dir)
	requireSays(t, levee(t, 0, "replace-root", "--dir", r.dir), "1 of 1 machines have the new root")
	r = open(t, r.dir)
	r.requireEveryReading(before.answer)
	r.requirePast(before)
	r.requireEnded(first.Token, first.ViewerToken)

	proof := filepath.Join(t.TempDir(), "proof.json")
	r.untilDone("query", "pressure", "--from", sealed.From.UTC().Format(time.RFC3339), "--to", sealed.To.UTC().Format(time.RFC3339), "--proof", proof, "--dir", r.dir)
	if said := levee(t, 0, "verify", proof, "--dir", r.dir); !strings.Contains(said, "those segments") || strings.Contains(said, "cannot show") {
		t.Errorf("a new proof of old segments gives: %s", said)
	}

	// The standby and then the replicas have only what storage holds under the former signer.
	r.fault("wipe control 0")
	r.fault("wipe control 1")
	r.requireRows(before.answer)
	r.fault("wipe storage 2")
	for _, who := range []message.Addr{message.ControlAddr(0), message.ControlAddr(1), message.StorageAddr(2)} {
		r.fault("restart " + who.String())
	}
	r.requireRows(sealed)
	if log := r.actions().Actions; !slices.ContainsFunc(log, func(a api.Action) bool { return a.Comment == "patrol sent" }) {
		t.Errorf("the refilled operator log has only %+v", log)
	}

	eventually(t, "the instrument's reading", func() bool {
		c := begin(t, "instruments", "query", "river", "--last", "3h", "--dir", r.dir)
		<-c.exited
		return strings.Contains(c.output.String(), "2.517")
	})

	second := r.info().Access
	supervisor.end(syscall.SIGTERM)
	requireSays(t, levee(t, 0, "replace-root", "--dir", r.dir), "not running")
	_, r = up(t, r.dir)
	r.requireRows(sealed)
	r.requireEnded(first.Token, second.Token)
}

func TestTheRootOfANetworkFromRelease060CanBeReplaced(t *testing.T) {
	t.Parallel()
	path := unpackRelease(t, "backups/49f4b48")
	dir := filepath.Join(path, "network")
	requireSays(t, levee(t, 1, "replace-root", "--dir", dir), "levee upgrade")
	resumeRelease(t, dir)
	levee(t, 0, "replace-root", "--dir", dir)
	open(t, dir).requireRows(answerIn(t, filepath.Join(path, "pressure.json")))
	requireSays(t, listed(t, 0, "actions", "--save", filepath.Join(path, "kept"), "--dir", dir), "evacuate", "wallboard", "replace-root")
	for _, signed := range []string{"kept", "export", "proof.json"} {
		levee(t, 0, "verify", filepath.Join(path, signed), "--dir", dir)
	}
}
