"""Check a record against each promise. README.md lists the rules. Nothing here imports Braid."""

import collections
import functools
import hashlib
import itertools

import members
import numpy as np
import work

# Seconds after a restart in which a new stream may still be reset, as docs/promises.md allows.
AFTERMATH = 5


def grouped(events, key):
    groups = collections.defaultdict(list)
    for event in events:
        groups[key(event)].append(event)
    return groups


def kind_of(job):
    return job.partition("-")[0]


def owed(events, since, jobs):
    """Return the jobs' members, and the pairs of sites, that have finished nothing begun after since."""
    debts = {(carrier, *pair) for carrier in ("go", "forward") for pair in itertools.permutations(work.SITES, 2)}
    seats = {"go": ["0"], "sync": ["0.0", "0.1", "1.0", "1.1"], "backend": ["0", "1"]}
    debts |= {(job, site, seat) for job in jobs for site in work.SITES for seat in seats[kind_of(job)]}
    begun, dialled = set(), {}
    for e in events:
        if e["t"] < since:
            continue
        if e["event"] == "begin":
            begun.add(e["process"])
        elif e["event"] == "end" and e["outcome"] == "committed" and e["process"] in begun:
            debts.discard((e["job"], e["site"], e["seat"]))
        elif e["event"] == "dial":
            dialled[e["stream"]] = (e["carrier"], e["site"], e["to"])
        elif e["event"] == "closed" and e["way"] == "out" and not e["error"]:
            debts.discard(dialled.get(e["stream"]))
    return debts


def losers(events, job):
    """Return the sites that were told that the job is lost."""
    return {e["site"] for e in events if e["event"] == "raised" and e["job"] == job and e["kind"] == "JobLostError"}


@functools.cache
def true_sums(kind, iteration, nonces):
    """Return the hashes of a step's exact sums; and, at the sampled places, the floats' sum and its error bound."""
    inputs = [[work.operand(kind, iteration, op, nonce) for nonce in nonces] for op in range(3)]
    floats = np.array([work.sample(values) for values in inputs[work.FLOATS]], np.float64)
    bound = len(nonces) * 2.0**-24 * np.abs(floats).sum(axis=0)
    return [work.summary(sum(values))["sha"] for values in inputs[: work.FLOATS]], floats.sum(axis=0), bound


@functools.cache
def true_prefix(stream, way, count):
    data = work.payload(stream, way)
    return hashlib.sha256(data[:count]).hexdigest(), len(data)


class Judge(members.Rules):
    """Each method named in RULES yields that rule's violations, as (what is wrong, the event that shows it)."""

    def __init__(self, events):
        self.events = events
        self.of = grouped(events, lambda e: e["event"])
        self.streams = grouped((e for e in events if "stream" in e), lambda e: e["stream"])
        self.attempts = []  # (begin, end)
        begins = {}
        for e in events:
            if e["event"] == "begin":
                begins[e["process"]] = e
            elif e["event"] == "end":
                self.attempts.append((begins[e["process"]], e))
        self.stop = self.of["stop"][0]["t"]
        undone = {e["fault"]: e["t"] for e in self.of["undo"]}
        self.faults = [{**e, "until": undone.get(e["fault"], self.stop)} for e in self.of["fault"]]

    def exact_streams(self):
        for e in self.of["no_header"]:
            yield "a clean end before the first byte", e
        for e in self.of["read"]:
            story = self.streams[e["stream"]]
            sha, length = true_prefix(e["stream"], e["way"], e["count"])
            if e["sha"] != sha or e["count"] > length or not any(s["event"] == "dial" for s in story):
                yield "what was read is not a prefix of what was written", e
            elif e["clean"] and e["count"] < length:
                yield f"a clean end, but {length} bytes were to come", e
            elif e["clean"] and not any(s["event"] == "wrote" and s["way"] == e["way"] for s in story):
                yield "a clean end, but the writer never finished", e
        for story in self.streams.values():
            if sum(e["event"] == "accepted" for e in story) > 1:
                yield "accepted twice", story[0]

    def streams_end(self):
        for opened in self.of["dial"] + self.of["accepted"]:
            closed = any(e["event"] == "closed" and e["process"] == opened["process"] for e in self.streams[opened["stream"]])
            died = any(f.get("victim") == "go" == opened["carrier"] for f in self.kills([opened["site"]], opened["t"], self.stop))
            if not closed and not died and any(opened["t"] < e["t"] for e in self.of["healed"]):
                yield "a live end saw neither a clean end nor an error", opened

    def streams_fail_for_a_cause(self):
        first = min((e["t"] for e in self.of["fault"]), default=self.stop)
        for dial in self.of["dial"]:
            story = self.streams[dial["stream"]]
            for e in story:
                if e["event"] != "closed" or not e["error"] or any(s["event"] == "spoil" for s in story):
                    continue
                starting = dial["t"] < first and "refused" in e["error"]
                kills = self.kills([dial["site"], dial["to"]], dial["t"] - AFTERMATH, e["t"])
                if not starting and not any(f["victim"] == dial["carrier"] for f in kills):
                    yield "a stream failed, though neither end aborted it or died", e

    def kills(self, sites, start, end):
        return [f for f in self.faults if f["do"] == "kill" and f.get("at") in sites and f["t"] <= end and f["until"] >= start]

    def exact_results(self):
        def peers(e):
            return e["job"], e["iteration"], "" if kind_of(e["job"]) == "backend" else e["seat"]

        begins = grouped(self.of["begin"], peers)
        results = grouped([e for e in self.of["end"] + self.of["fetched"] if "results" in e], peers)
        for key, holders in results.items():
            if len({tuple(r["sha"] for r in e["results"]) for e in holders}) > 1:
                yield "the bits differ between sites", holders[0]
            # The attempt that committed is each member's last. Every attempt has inputs of its own.
            nonces = {(e["site"], e["seat"]): e["nonce"] for e in begins[key]}
            hashes, floats, bound = true_sums(kind_of(key[0]), key[1], tuple(nonces.values()))
            for e in holders:
                got = e["results"]
                if [r["sha"] for r in got[: work.FLOATS]] != hashes:
                    yield "a wrong sum of whole numbers", e
                elif not np.all(np.abs(got[work.FLOATS]["sample"] - floats) <= bound):
                    yield "a sum of floats is beyond its rounding bound", e

    def one_outcome(self):
        for ends in grouped([e for e in self.of["end"] if "step" in e], lambda e: (e["job"], e["step"])).values():
            if len({(e["iteration"], e["outcome"]) for e in ends}) > 1:
                yield "one step has two outcomes", ends[0]
        # Python numbers only the steps that abort. But all who saw an iteration through saw as many aborts.
        tries = collections.defaultdict(set)
        joined = {e["process"]: e["commits"] for e in self.of["joined"]}
        for (process, iteration), ends in grouped(self.of["end"], lambda e: (e["process"], e["iteration"])).items():
            if ends[-1]["outcome"] == "committed" and iteration > joined[process]:
                tries[ends[0]["job"], iteration].add(len(ends))
                if len(tries[ends[0]["job"], iteration]) > 1:
                    yield "members saw different numbers of aborts before this commit", ends[-1]
        members = grouped(self.of["start"], lambda e: e["job"])
        begins = grouped(self.of["begin"], lambda e: (e["job"], e["iteration"]))
        for begin, end in self.attempts:
            if end["outcome"] == "committed":
                present = {(e["site"], e["seat"]) for e in begins[end["job"], end["iteration"]] if e["t"] < end["t"]}
                if begin["spoil"] or present != {(e["site"], e["seat"]) for e in members[end["job"]]}:
                    yield "a step committed without every member's consent", end
        for held in self.of["withheld"]:
            released = min((e["t"] for e in self.of["released"] if e["process"] == held["process"] and e["t"] > held["t"]), default=self.stop)
            for e in self.of["end"]:
                if (e["job"], e.get("step"), e["outcome"]) == (held["job"], held["step"], "committed") and e["t"] < released:
                    yield f"a step committed without {held['site']}'s vote", e

    def majority_decides(self):
        """While one site is cut off, the others end their steps, and blame it."""
        spoiled = {(e["job"], e["iteration"]) for e in self.of["begin"] if e["spoil"]}
        for f in self.faults:
            kind, _, away = f["targets"][0].partition("/") if f["do"] == "isolate" else ("", "", "")
            if kind != "site":
                continue
            for e in self.of["doubt"] + self.of["end"]:
                if e["site"] == away or not f["t"] < e["t"] < f["until"]:
                    continue
                if e["event"] == "doubt":
                    yield f"in doubt, with only {away} away", e
                elif e.get("blames", away) != away and (e["job"], e["iteration"]) not in spoiled:
                    yield f"the site to blame was {away}", e

    def lost_by_all_or_none(self):
        for job in {e["job"] for e in self.of["raised"]}:
            told = losers(self.events, job)
            # A backend's rank that is killed cannot be told, and takes its site's Gloo group with it.
            killed = {f["at"] for f in self.faults if kind_of(job) == "backend" and job in f.get("hurts", ())}
            if told and len(told | killed) < len(work.SITES):
                yield f"only {sorted(told)} were told that it is lost", {"job": job}

    def inputs_intact(self):
        for e in self.of["end"] + self.of["got"]:
            if not e.get("intact", True):
                yield "an input was changed", e

    def aborts_have_a_cause(self):
        attempts = grouped(self.attempts, lambda a: (a[0]["job"], a[0]["iteration"]))
        spoilers = grouped([e for e in self.of["begin"] if e["spoil"]], lambda e: (e["job"], e["iteration"]))
        for key, same in attempts.items():
            causes = {e["site"] for e in spoilers[key]}
            waited = any(end["t"] - begin["t"] >= work.PATIENCE for begin, end in same)
            for begin, end in same:
                if end["outcome"] == "committed" or waited:
                    continue
                blamable = causes | {f["at"] for f in self.faults if key[0] in f.get("hurts", ()) and self.lingers(f, begin, end)}
                if not blamable:
                    yield "a step aborted for no cause", end
                elif "blames" in end and end["blames"] not in blamable:
                    yield f"the site to blame was {' or '.join(blamable)}", end

    def lingers(self, kill, begin, end):
        """Say whether a kill may have ended an attempt: it may until the job commits a step begun after the restart."""
        return kill["t"] <= end["t"] and not any(
            e["job"] == end["job"] and e["outcome"] == "committed" and b["t"] > kill["until"] and e["iteration"] < end["iteration"]
            for b, e in self.attempts
        )

    def right_exceptions(self):
        for e in self.of["raised"]:
            kills = self.kills([e["site"]], e["t"] - work.HANG, e["t"])
            own_agent = any(f["victim"] == "agent" and f["host"] == e["host"] for f in kills)
            # A site's Gloo group does not survive the death of one of its ranks.
            gloo = kind_of(e["job"]) == "backend" and e["kind"] == "RuntimeError" and any(e["job"] in f["hurts"] for f in kills)
            retired = any(r["job"] == e["job"] and r["t"] <= e["t"] for r in self.of["retired"])
            lost = e["kind"] == "JobLostError" and any(f.get("may_lose") and e["job"] in f["hurts"] for f in self.kills(work.SITES, e["t"] - work.HANG, e["t"]))
            # Nobody can take the place of a backend's rank, so its death loses the job.
            blamed = self.kills([e.get("blames")], e["t"] - work.HANG, e["t"])
            bereft = kind_of(e["job"]) == "backend" and e["kind"] == "JobLostError" and any(e["job"] in f["hurts"] for f in blamed)
            if not (own_agent and e["kind"] == "AgentError" or gloo or retired or lost or bereft):
                yield "an exception that nothing explains", e
        for e in self.of["doubt"]:
            began = max(b["t"] for b in self.of["begin"] if b["process"] == e["process"] and b["t"] <= e["t"])
            if e["t"] - began < work.PATIENCE:
                yield "in doubt before its deadline", e

    def deaths_are_seen(self):
        for f in self.faults:
            for job in f.get("hurts", ()):
                after = [e for e in self.of["end"] + self.of["raised"] + self.of["doubt"] if e["job"] == job and 0 < e["t"] - f["t"] < work.HANG]
                told = {e["process"] for e in after if e.get("outcome") != "committed"}
                if kind_of(job) == "backend":  # an abort would only invite a retry
                    told = {e["process"] for e in after if e["event"] == "raised"}
                living = {(e["site"], e["seat"]): e for e in self.of["joined"] if e["job"] == job and e["t"] < f["t"]}
                for e in living.values():
                    orphan = (f["victim"], f["at"], f["host"]) == ("agent", e["site"], e["host"])
                    if (e["site"] not in f.get("together", [f["at"]]) or orphan) and e["process"] not in told:
                        yield f"was never told of fault {f['fault']}", e

    def catching_up(self):
        started = {e["process"]: e["t"] for e in self.of["start"]}
        fetched = {e["process"] for e in self.of["fetched"]}
        for e in self.of["joined"]:
            commits = [c for c in self.of["end"] if c["job"] == e["job"] and c["outcome"] == "committed"]
            known = max((c["iteration"] + 1 for c in commits if c["t"] < started[e["process"]]), default=0)
            if not known <= e["commits"] <= known + 1:
                yield f"{known} steps had committed before it started", e
            if e["commits"] and e["process"] not in fetched:
                yield "it never got the last step's results", e

    def progress(self):
        for e in self.of["demand"]:
            if debts := owed([x for x in self.events if x["t"] <= min(e["t"], e["since"] + work.HANG)], e["since"], e["jobs"]):
                yield f"nothing from {sorted(debts)}", e
        for e in self.of["crashed"]:
            yield "a node died by itself", e

    def new_streams_go_direct(self):
        for e in self.of["unplanned"]:
            if not e["direct"] > 0.95 * e["sent"]:  # a chunk that is sent again may take another path
                yield "with no controller and every link working, streams took detours", e

    def controller_resumes(self):
        for e in self.of["status"]:
            if e["controller"] != "live":
                yield "no plan reaches this site", e


RULES = [
    "exact_streams", "streams_end", "streams_fail_for_a_cause", "exact_results", "one_outcome", "inputs_intact",
    "majority_decides", "lost_by_all_or_none", "new_streams_go_direct",
    "aborts_have_a_cause", "right_exceptions", "deaths_are_seen", "catching_up", "progress", "controller_resumes",
    "one_membership", "members_results", "one_state", "members_abort_for_a_cause", "left_out_for_a_cause", "most_sites_go_on",
    "late_by_the_grace", "late_sites_hold_up_nothing",
]  # fmt: skip


def verdict(events):
    """Print what the record holds and each rule's verdict, and return the rules that were broken."""
    judge = Judge(events)
    of = judge.of
    for kind, ends in grouped(of["end"], lambda e: kind_of(e["job"])).items():
        commits = {(e["job"], e["iteration"]) for e in ends if e["outcome"] == "committed"}
        aborts = {(e["job"], e["step"]) for e in ends if e["outcome"] == "aborted" and "step" in e}
        count = {name: sum(kind_of(e["job"]) == kind for e in of[name]) for name in ("doubt", "fetched", "raised")}
        print(f"job {kind}: {len(commits)} steps committed and {len(aborts)} aborted; ranks' events: {count}")
    for job, ends in grouped(of["got"], lambda e: e["job"]).items():
        sizes = collections.Counter(len(same[0]["members"]) for key, same in judge.commits.items() if key[0] == job)
        outcomes = collections.Counter(e["outcome"] for e in ends)
        print(f"job {job}: steps committed, by number of members: {dict(sizes)}; ranks' outcomes: {dict(outcomes)}")
    for carrier, reads in grouped(of["read"], lambda e: e["carrier"]).items():
        streams, cut = len({e["stream"] for e in reads}), sum(not e["clean"] for e in reads)
        print(f"{carrier}: {streams} streams, {sum(e['count'] for e in reads) / 1e6:.0f} MB read, {cut} reads cut short")
    slowest = max((e["t"] - e["since"] for e in of["demand"]), default=0)
    print(f"{len(judge.faults)} faults: {dict(collections.Counter(f['do'] for f in judge.faults))}; longest wait for progress {slowest:.1f} s")
    broken = []
    for rule in RULES:
        violations = list(getattr(judge, rule)())
        print(f"  {rule:<28}{f'BROKEN {len(violations)} times' if violations else 'kept'}")
        for what, event in violations[:3]:
            print(f"      {what}: { {k: v for k, v in event.items() if k != 'results'} }")
        broken += [rule] * bool(violations)
    return broken
