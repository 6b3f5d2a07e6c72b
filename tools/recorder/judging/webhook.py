"""The rules for what the webhook's receiver gets."""

import base64
import collections
import hashlib
import hmac
import json

from common import INF, MARK, Json
from judging.record import CONTROLS, Record
from judging.truth import ms


def signature(secret: str, e: Json) -> str:
    signed = "%s.%s.%s" % (e["head"]["webhook-id"], e["head"]["webhook-timestamp"], e["body"])
    return "v1," + base64.b64encode(hmac.digest(base64.b64decode(secret.removeprefix("whsec_")), signed.encode(), hashlib.sha256)).decode()


def secrets_at(rec: Record, secrets: list[str], t: int) -> list[str]:
    """A new root brings a new secret. While the command runs, either may sign."""
    began, ended = min(rec.new_roots, default=(INF, INF))  # A second command only finishes the first.
    return secrets[ended < t : 1 + (began < t)]


def webhook(rec: Record) -> None:
    secrets = list(dict.fromkeys(json.loads(e["body"])["secret"] for e in rec.of("get") if e["path"] == "/v1/webhook/secret" and e.get("status") == 200))
    bodies: dict[str, str] = {}
    told: dict[str, list[Json]] = collections.defaultdict(list)
    for e in rec.of("hook"):
        rec.counts["webhook posts"] += 1
        head, notice = e["head"], json.loads(e["body"])
        signed = any(signature(secret, e) in head["webhook-signature"].split() for secret in secrets_at(rec, secrets, e["r"]))
        rec.must(
            "P70",
            "signed",
            signed and head["webhook-id"] == notice["id"] == head["idempotency-key"].strip('"'),
            notice["id"],
        )
        rec.must(
            "P70",
            "webhook-timestamp is within a receiver's 5 minutes",
            abs(int(head["webhook-timestamp"]) * 1000 - e["r"]) < 300000,
            "at %s, %s is dated %s" % (rec.clock(e["r"]), notice["id"], rec.clock(int(head["webhook-timestamp"]) * 1000)),
        )
        if rec.any_touched("control", e["r"], e["r"], ("skew-clock",)):
            rec.must("P134", "a wrong clock does not date an event", abs(int(head["webhook-timestamp"]) * 1000 - e["r"]) < 300000, notice["id"])
        rec.must("P70", "text is one line, and no operator's", "\n" not in notice["text"] and MARK not in notice["text"], notice["id"])
        rec.must("P69", "an event has under 20 KB", len(e["body"].encode()) < 20000, notice["id"])
        rec.must("P69", "one id, one body", bodies.setdefault(notice["id"], e["body"]) == e["body"], notice["id"])
        if e["status"] == 200 and not list_in(notice) and notice["id"] not in [n["id"] for n in told[notice["alarm"]["id"]]]:
            told[notice["alarm"]["id"]].append(notice)
    for said in rec.said["paged"]:
        rec.must(
            "P28",
            "a process with a wrong clock still posts danger",
            any(said["since"] < e["r"] < said["s"] and "/danger-" in e["head"]["webhook-id"] and "/opened/" in e["head"]["webhook-id"] for e in rec.of("hook")),
            "by " + rec.clock(said["s"]),
        )
    for said in rec.said["posted"]:
        posts = [e for e in rec.of("hook") if said["since"] < e["r"] < said["s"] and json.loads(e["body"])["alarm"]["kind"] == said["kind"]]
        rec.must("P68", "every replica delivers", posts, "no %s from %s to %s" % (said["kind"], rec.clock(said["since"]), rec.clock(said["s"])))
    if rec.restored < INF:
        rec.must("P71", "the webhook outlasts a restore", any(e["r"] > rec.restored for e in rec.of("hook")))
    named = min((said["s"] for said in rec.said["receiver named"]), default=0)
    for name, notices in told.items():
        if notices[0]["alarm"]["closed"] and ms(notices[0]["alarm"]["closed"]) < named:
            continue  # It was over before the network had a webhook, so there is nobody to call.
        # Two replicas may have opened it under different ids, and have compared them only once it had closed.
        aliases = notices[0]["alarm"].get("includes", []) if notices[0]["event"] == "closed" else []
        firsts = [notices[0], *(told[alias][0] for alias in aliases if alias in told)]
        rec.must("P69", "a story begins with opened", any(n["event"] == "opened" for n in firsts), lambda: "%s: %s" % (name, [n["event"] for n in notices]))
    for a in rec.final or ():
        if max(ms(a["raised"]), ms(a["closed"] or a["raised"])) > rec.settled:
            continue
        notices = told.get(a["id"], [])
        story = lambda: (
            "%s (%s to %s) was told as %s" % (a["id"], rec.clock(ms(a["opened"])), a["closed"] and rec.clock(ms(a["closed"])), [n["event"] for n in notices])
        )
        if rec.must("P68", "every alarm is announced", notices, story):
            rec.must("P69", "the last event says how the alarm stands", bool(notices[-1]["alarm"]["closed"]) == bool(a["closed"]), story)
    names = {name for a in rec.final or () for name in [a["id"]] + a.get("includes", [])}
    for name, notices in told.items() if rec.final else ():
        opened = ms(notices[0]["alarm"]["opened"])
        apart = {"control %d" % c for c in range(CONTROLS) if rec.isolated(c, opened, opened + 10000)}
        about_others = notices[0]["alarm"]["kind"] == "control-down" and apart.isdisjoint(notices[0]["alarm"]["processes"])
        if rec.restored < INF and apart and (name.startswith("isolation") or about_others):
            continue  # It was only on the disk of a process that reached no other, and is dated from the last contact.
        if not notices[-1]["alarm"]["closed"] and opened < min(rec.settled, rec.backup):
            ended, text = name in names or ended_by_a_list(rec, notices[-1]), "%s: %s" % (name, notices[-1]["text"])
            rec.must("P55", "an alarm that was announced as open is still listed, or a list has ended it", ended, text)
            rec.must("P113", "an announced alarm that is no longer listed has had its own end", name in names, text)


def accepted(rec: Record) -> list[tuple[int, Json]]:
    """Each event that the receiver took, and when it first did."""
    first: dict[str, tuple[int, Json]] = {}
    for e in rec.of("hook"):
        if e["status"] == 200:
            first.setdefault(e["head"]["webhook-id"], (e["r"], json.loads(e["body"])))
    return list(first.values())


def list_in(notice: Json) -> Json:
    """The list of open alarms that an event has, or an empty one. In a network of several shards it is one shard's."""
    return dict(notice.get("open_alarms") or notice.get("open_in_shard") or {})


def ends(listed: Json, alarm: Json) -> bool:
    """Whether a list of the open alarms tells its receiver that one is closed."""
    return alarm["id"] not in listed["ids"] and ms(alarm["raised"]) < ms(listed["as_of"])


def ended_by_a_list(rec: Record, last: Json) -> bool:
    notices = [notice for _, notice in accepted(rec)]
    return any(list_in(n) and n["shard"] == last["shard"] and ends(list_in(n), last["alarm"]) for n in notices[notices.index(last) :])


def lists(rec: Record) -> None:
    """A list of the open alarms ends none that the API shows as open just afterwards."""
    shard_of = {n["alarm"]["id"]: n["shard"] for _, n in accepted(rec) if "shard" in n}  # earlier releases named none
    for at, notice in accepted(rec):
        if list_in(notice):
            rec.must("P144", "a list is a closed event", notice["event"] == "closed" and notice["alarm"]["closed"], notice["id"])
            for a in (a for e, body in rec.lists("/v1/alarms") if at < e["s"] < at + 10000 for a in body["alarms"] if not a["closed"]):
                if "open_alarms" in notice or shard_of.get(a["id"]) == notice["shard"]:
                    rec.must("P144", "a list ends no open alarm", not ends(list_in(notice), a), "%s, by %s" % (a["id"], notice["id"]))


def endings(rec: Record) -> None:
    """An alarm that was announced, and has closed or is part of another, has had its `closed`."""
    notices = [notice for _, notice in accepted(rec)]
    announced = {n["alarm"]["id"] for n in notices}
    ended = {n["alarm"]["id"] for n in notices if n["event"] == "closed"}
    last = [body["alarms"] for e, body in rec.lists("/v1/alarms") if e["s"] > rec.settled][-1:]
    for a in last[0] if last else ():
        if max(ms(a["raised"]), ms(a["closed"] or a["raised"])) <= rec.settled:
            for name in announced.intersection(a.get("includes", []) + [a["id"]] * bool(a["closed"])):
                rec.must("P113", "an announced alarm ends with closed", name in ended, "%s, of %s" % (name, a["id"]))


def restated(rec: Record) -> None:
    """An alarm that was announced before a replica lost its disk, and is open in the end, is announced under a new id after that."""
    if rec.sharded or rec.restored < INF:
        return
    notices = accepted(rec)
    wipes = [f for who, faults in rec.faults.items() if who.startswith("control") for f in faults if f.what == "wipe" and f.ended < rec.settled - 20000]
    for a in (a for a in rec.final or () if not a["closed"]):
        opened = [at for at, n in notices if n["event"] == "opened" and n["alarm"]["id"] in [a["id"], *a.get("includes", [])]]
        for f in (f for f in wipes if min(opened, default=INF) < f.given - 10000):
            rec.must("P144", "a new disk announces an open alarm again", max(opened) > f.ending, "%s, after the wipe at %s" % (a["id"], rec.clock(f.given)))


def retold(rec: Record) -> None:
    """An alarm that was open throughout a backup is announced under a new id after the restore."""
    ends = [e["r"] for e in rec.of("command") if e["line"].startswith("backup") and not e["status"] and rec.backup <= e["s"] < rec.restored]
    if not ends or rec.settled == INF:
        return
    last = {n["alarm"]["id"]: n["event"] for at, n in accepted(rec) if at < rec.restored}
    later = [n for at, n in accepted(rec) if at > rec.restored]
    for name in {n["alarm"]["id"] for n in later if not n["alarm"]["closed"] and last.get(n["alarm"]["id"]) == "closed"}:
        events = [n["event"] for n in later if n["alarm"]["id"] == name]
        rec.must("P131", "an alarm that the lost network closed is opened again", "opened" in events, "%s was told as %s" % (name, events))
    lists = [(e, {a["id"] for a in body["alarms"] if not a["closed"]}) for e, body in rec.lists("/v1/alarms")]
    before = [names for e, names in lists if e["r"] < rec.backup - 2000][-1:]
    after = [names for e, names in lists if ends[-1] < e["s"] < rec.restored][:1]
    again = [n["alarm"] for n in later if n["event"] == "opened"]
    for name in before[0] & after[0] if before and after else ():
        rec.must("P131", "an open alarm is told again after a restore", any(name in [a["id"], *a.get("includes", [])] for a in again), name)
