"""The judge's rules for the elastic jobs, which also hold weights and codecs to their bounds."""

import collections
import functools
import math
from collections.abc import Iterator

import numpy as np
import work

UNIT = 2.0**-24  # of rounding, in f32
STEPS = {"int8": 254, "int4": 14}
BLOCK = 32  # elements that share a scale
LEAST_ROUNDED = 4096  # bytes
AFTERMATH = 5  # seconds for which traffic may still be held up once a fault has been undone
NEWS = 1  # seconds from when a rank begins a step until the other sites have heard that it waits for it


def debts(events, since, sites=work.SITES):
    """Return the ranks at these sites whose input has been in no step begun after since."""
    owing = {(job, site, seat) for job in work.MIN_SITES for site in sites for seat in "01"}
    sent = {e["nonce"] for e in events if e["event"] == "sent" and e["t"] >= since}
    paid = [e for e in events if e["event"] == "got" and e["nonce"] in sent and e["site"] in e.get("members", ())]
    return owing - {(e["job"], e["site"], e["seat"]) for e in paid}


def bound(codec, terms, exact):
    """Return how far each element of the terms' sum may be off, by docs/arithmetic.md."""
    n = len(terms)
    if codec not in STEPS or 4 * terms.shape[1] < LEAST_ROUNDED:
        return (not exact) * (n + 1) * UNIT / (1 - (n + 1) * UNIT) * np.abs(terms).sum(axis=0)
    one_sided = np.maximum(terms.clip(min=0).sum(axis=0), -terms.clip(max=0).sum(axis=0))
    peaks = np.maximum.reduceat(one_sided, range(0, len(one_sided), BLOCK)).repeat(BLOCK)[: len(one_sided)]
    return ((1 + 1 / STEPS[codec] + 2.0**-20 + 2 * UNIT) ** n - 1) * peaks


@functools.cache
def truth(codec, iteration, nonces):
    """Return a step's sum and average, given (site, nonce) for each member: the hash if it is owed, samples and bounds."""
    inputs = [work.member_operands(iteration, nonce) for _, nonce in nonces]
    weights = np.array([[work.WEIGHTS[site]] for site, _ in nonces])
    wholes, floats = (np.array(operands, np.float64) for operands in zip(*inputs))
    expected = []
    for terms, exact in ((wholes, True), (floats * weights / weights.sum(), False)):
        total, slack = terms.sum(axis=0), bound(codec, terms, exact)
        sha = None if slack.any() else work.summary(total.astype(np.float32))["sha"]
        expected.append((sha, work.sample(total), work.sample(slack)))
    return expected


def hampers(fault, site):
    """Return whether a fault is on a site's relays or links."""
    parts = [str(target).split("/") for target in fault.get("targets", ())]
    return any(kind in ("relay", "link", "site") and site in rest for kind, *rest in parts)


def strikes_host(fault, job, site):
    """Return whether a fault stops the job's ranks at a site, or their agents."""
    targets = fault.get("targets", ())
    if fault["do"] == "kill" and fault.get("at") == site:
        return fault["victim"] in (job, "agent")
    return list(targets[:2]) in (["agent", site], [job, site]) or any(str(t).startswith(f"host/{site}/") for t in targets)


class Rules:
    """A part of Judge."""

    @functools.cached_property
    def commits(self):
        """By job and iteration, every rank's word that it committed, the earliest first."""
        commits = collections.defaultdict(list)
        for e in self.of["got"]:
            if e["outcome"] == "committed":
                commits[e["job"], e["iteration"]].append(e)
        return dict(commits)

    @functools.cached_property
    def counted(self):
        """By job, iteration, site and seat, the nonce of a member's last attempt before anyone knew of the commit."""
        counted = {}
        for e in self.of["sent"]:
            for first in self.commits.get((e["job"], e["iteration"]), [])[:1]:
                if e["t"] < first["t"] and e["site"] in first["members"]:
                    counted[e["job"], e["iteration"], e["site"], e["seat"]] = e["nonce"]
        return counted

    def one_membership(self):
        for (job, iteration), ends in self.commits.items():
            members = ends[0]["members"]
            if any(e["members"] != members for e in ends):
                yield "sites disagree on who took part", ends[0]
            if len(members) < work.MIN_SITES[job]:
                yield "too few sites committed", ends[0]
            if any((job, iteration, site, seat) not in self.counted for site in members for seat in "01"):
                yield "a member's host had not begun the step", ends[0]
        for e in self.of["got"]:
            if e["outcome"] != "committed" and self.counted.get((e["job"], e["iteration"], e["site"], e["seat"])) == e["nonce"]:
                yield "the step committed with this input", e

    def members_results(self):
        for (job, iteration), ends in self.commits.items():
            for e in ends:
                peer = next(other for other in ends if other["seat"] == e["seat"])
                if e["results"] != peer["results"]:
                    yield "the bits differ between sites", e
                nonces = tuple((site, self.counted.get((job, iteration, site, e["seat"]), 0)) for site in ends[0]["members"])
                for got, (sha, sample, slack) in zip(e["results"], truth(job, iteration, nonces)):
                    if sha not in (None, got["sha"]) or not np.all(np.abs(got["sample"] - sample) <= slack):
                        yield "a result is not that of the members' inputs, within the codec's bound", e

    def one_state(self):
        states = {}
        for e in self.of["sent"]:
            if states.setdefault((e["job"], e["iteration"], e["seat"]), e["state"]) != e["state"]:
                yield "sites began a step from different states", e
        for e in self.of["caught_up"]:
            if not e["intact"]:
                yield "the state was damaged", e

    @functools.cached_property
    def took_part(self):
        """By job and site, for each step that committed with it: when that was known, and when it had begun the step."""
        sent = {e["nonce"]: e["t"] for e in self.of["sent"]}
        steps = collections.defaultdict(list)
        for (job, iteration), (first, *_) in self.commits.items():
            for site in first["members"]:
                begun = [sent.get(self.counted.get((job, iteration, site, seat)), 0) for seat in "01"]
                steps[job, site].append((first["t"], min(begun)))
        return steps

    def troubled(self, job, site, until):
        """Return whether a fault can have put a site out of a job, since it began the last step that it took part in."""
        since = max((begun for known, begun in self.took_part[job, site] if known < until), default=0)
        faults = [f for f in self.faults if f["t"] <= until and f["until"] + AFTERMATH >= since]
        hampered = {other for other in work.SITES if any(hampers(f, other) for f in faults)}
        return site in hampered or 2 * len(hampered) >= work.MIN_SITES[job] + 1 or any(strikes_host(f, job, site) for f in faults)

    def left_out_for_a_cause(self):
        for (job, _), (first, *_) in self.commits.items():
            for site in set(work.SITES) - set(first["members"]):
                if job != work.GRACED and not self.troubled(job, site, first["t"]):
                    yield f"no fault explains why {site} took no part", first
        for e in self.of["got"]:
            if e["outcome"] == "excluded" and not self.troubled(e["job"], e["site"], e["t"]):
                yield "no fault explains this exclusion", e

    def late_by_the_grace(self) -> Iterator[tuple[str, dict]]:
        """A member that no fault has touched is left out only if it began the step about a grace after enough others."""
        begun = {(e["iteration"], e["site"]): e["t"] for e in self.of["sent"] if e["job"] == work.GRACED}
        earliest = {(e["iteration"], e["site"]): e["t"] for e in reversed(self.of["sent"]) if e["job"] == work.GRACED}
        for (job, iteration), (first, *_) in self.commits.items():
            if job != work.GRACED:
                continue
            before = self.commits.get((job, iteration - 1), [{"members": work.SITES}])[0]["members"]
            enough = sorted(earliest.get((iteration, site), math.inf) for site in work.SITES)[work.MIN_SITES[job] - 1]
            for site in set(before) - set(first["members"]):
                waited = min(begun.get((iteration, site), math.inf) + NEWS, first["t"]) - enough
                if waited < work.GRACE and not self.troubled(job, site, first["t"]):
                    yield f"{site} was left out within its grace", first

    def late_sites_hold_up_nothing(self) -> Iterator[tuple[str, dict]]:
        """A step commits without a site that is several graces late, which then replays it and fetches no state."""
        for e in self.of["dawdles"]:
            if any(self.troubled(e["job"], site, e["t"] + e["seconds"]) for site in work.SITES):
                continue
            ends = self.commits.get((e["job"], e["iteration"]), [])
            if e["seconds"] > 2 * work.GRACE and (not ends or e["site"] in ends[0]["members"]):
                yield "the step waited beyond the grace", e
            if not any(end["process"] == e["process"] for end in ends):
                yield "a site that was only late did not get the step's results", e

    def members_abort_for_a_cause(self):
        sent = {e["nonce"]: e["t"] for e in self.of["sent"]}
        for e in (e for e in self.of["got"] if "why" in e):
            # A rank that lags reports an abort after the others have committed the retry.
            times = sent[e["nonce"]], e["t"]
            able = [site for site in work.SITES if not any(self.troubled(e["job"], site, t) for t in times)]
            waited = ": regrouped" in e["why"] or "past the timeout" in e["why"]
            too_few = ": too few sites" in e["why"] and len(able) < work.MIN_SITES[e["job"]]
            # Another rank's timeout ends the step here too, however new it is to this one.
            named = [site for site in work.SITES for cause in ("late", "silent") if f"because of {site}: {cause}" in e["why"]]
            timed_out = any(site not in able for site in named) and any(
                (other["job"], other["iteration"]) == (e["job"], e["iteration"])
                and other["outcome"] != "committed"
                and sent[other["nonce"]] + work.PATIENCE <= min(other["t"], e["t"])
                for other in self.of["got"]
            )
            if not (waited and able != work.SITES) and not too_few and not timed_out:
                yield "no member asked for this abort, and no fault explains it", e

    def most_sites_go_on(self):
        for e in self.of["demand_members"]:
            if owing := debts([x for x in self.events if x["t"] <= min(e["t"], e["since"] + work.HANG)], e["since"], e["sites"]):
                yield f"nothing from {sorted(owing)}", e
