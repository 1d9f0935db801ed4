"""What `make bench` measures, and the limit that each figure must meet.

A variant is one way of running the lab. A target judges the reports of one or
more variants from the same round of runs.
"""

import copy
import json
import math
import os
from dataclasses import dataclass, field, replace
from pathlib import Path
from statistics import mean, median
from typing import Callable, Optional

SCENARIOS = Path(__file__).resolve().parent.parent / "scenarios"
# The scenario format's default shape. A variant without it is narrow.
WIDE = ["--scale", "20", "--relays", "16", "--hosts", "2", "--lane-mbps", "25"]
# Where a change must lose no more than 5% against an earlier binary.
KEPT = ("crowded", "rough", "gusty", "overlap", "storm", "sick", "herd", "head-of-line")
RING = ["--schedule", "ring"]
DIRECT = ["--paths", "direct"]
ONE_RELAY = ["--relays", "1", "--hosts", "4", "--unshaped", "--paths", "direct"]
ONE_LANE = ["--relays", "1", "--hosts", "4"]
# Loopback's own MTU would let lanes use jumbo packets.
LOOPBACK_1500 = ["unshare", "--map-root-user", "--net", "sh", "-c", 'ip link set lo up mtu 1500 && exec "$@"', "sh"]
EIGHT_CORES = ["taskset", "-c", ",".join(map(str, sorted(os.sched_getaffinity(0))[:8]))]
# Runs the lab from a build that can switch the check of the sum off, in place of the usual binary.
UNCHECKED = ["sh", "-c", 'shift && BRAID_PLANT=unchecked exec go run "$(go run ./internal/lab/plant/overlay bin/planted)" ./cmd/braid "$@"', "sh"]
# The main job's variants by codec: their flags, and the most that the mean may be.
CODECS = {
    "larkspur": ([], 2.5),
    "larkspur-bf16": (["--dtype", "bf16"], 2.2),
    "larkspur-int8": (["--codec", "int8"], 1.3),
    "larkspur-int4": (["--codec", "int4"], 1.05),
}
# The scale at which the scenario format lets scenarios with tenants run.
TENANT_SCALE = 20
# The tenants of one-link.json's variants, as (tcp, flows), and the queues that each is tried with.
TENANTS = (("bbr", 1), ("bbr", 4), ("bbr", 8), ("cubic", 1), ("cubic", 4))
QUEUES_MS = (20, 50, 200)
# What tenants must keep of their link during steps. A peer that leaves them less is no yardstick.
TENANT_SHARE = 0.3
GLOO = "gloo-ring:8"
# The forms that tuning found best among six sites. Both run, and the faster counts.
GLOO_ON_MESH = "gloo-alltoall:8,gloo-ring:12"
# Uncompressed, larkspur.json's mean of three runs while lanes still gave way to every other tenant.
LARKSPUR_RAW_S = 2.80
# Mixed scenarios take seeds this far from the calm ones, so that they are other networks.
MIXED_SEEDS_FROM = 1000
# The sites that jobs leave out: the last, the controller's, and half. The floor is that of the links among the rest.
SUBSETS = {"subset-last": "seoul", "subset-first": "oregon", "subset-half": "virginia,frankfurt,seoul"}
# With four hosts a site, its shards take this host 4 s each way: twice what the links allow.
SLOW_HOST_MBPS = 1500
CHUNK_BYTES = 56 << 10
# What all of larkspur.json's hosts used for each GB of gradient at e57b9ff, at scale 1/10 on 32 idle cores of an AMD EPYC.
# On another machine, time that commit alternately instead.
FIRST_HOST_CPU_S = 48
FIRST_RELAY_CPU_S = 74  # the same of its relays


@dataclass
class Variant:
    scenario: Optional[dict] = None
    flags: list = field(default_factory=list)
    seed: Optional[int] = None  # in place of a scenario: have the lab generate one
    full_rate: bool = False  # runs as written, at scale 1
    wrapper: list = field(default_factory=list)  # the command that runs the lab
    calm: bool = True  # a generated scenario has no tenants, jitter or bursts
    scale: float = 10
    raw: bool = False  # without compression
    light: bool = False  # needs so few cores that several can run side by side
    own_steps: bool = False  # runs the scenario's steps and gaps, as one with faults does, and not six of each
    earlier: bool = False  # runs the binary of --earlier, and only if there is one
    peer: Optional[str] = None  # in place of the lab: have bench/peers run this, once


@dataclass
class Target:
    group: str
    what: str
    limit_text: str
    variants: list
    # Takes the variants' reports. Returns (measured, limit), or None if the runs were too short to say.
    judge: Callable
    at_least: bool = False  # the limit is the least allowed, not the most


def embedded(name):
    return json.loads((SCENARIOS / f"{name}.json").read_text())


def with_streams(scenario, **changes):
    changed = copy.deepcopy(scenario)
    for stream in changed["streams"]:
        stream.update(changes)
    return changed


def streams_only(name, links, count, size, steps):
    """A scenario with streams from a to b. Each link is (site, site, rtt_ms, loss_pct, mbps), both ways."""
    sites = sorted({site for link in links for site in link[:2]})
    return {
        "name": name,
        "sites": [{"name": site, "relays": 4, "hosts": 4} for site in sites],
        "links": [
            {"from": src, "to": dst, "rtt_ms": rtt, "loss_pct": loss, "mbps": [[0, mbps]]}
            for a, b, rtt, loss, mbps in links
            for src, dst in ((a, b), (b, a))
        ],
        "job": {"bytes": 0, "dtype": "f32", "rings": 0, "steps": steps, "compute_s": 2},
        "streams": [{"from": "a", "to": "b", "count": count, "bytes": size}],
    }


def uplink_bound():
    """Every detour from a to b exists, and none helps: a's uplink is no faster than the direct link."""
    links = [("a", "b", 60, 0.5, 4000), ("a", "c", 80, 0.5, 4000), ("c", "b", 80, 0.5, 4000)]
    scenario = streams_only("no-detour", links, 100, 2_500_000_000, 8)
    scenario["sites"][0]["wan_mbps"] = 4000
    return scenario


def three_paths():
    """Paths of 1 Gbit/s and 0.5% loss, with round trips of 30, 100 and 180 ms, and 20 s of work at 80%."""
    links = [("a", "b", 30, 0.5, 1000)]
    for via, rtt in (("c", 50), ("d", 90)):
        links += [("a", via, rtt, 0.25, 1000), (via, "b", rtt, 0.25, 1000)]
    return streams_only("one-stream", links, 1, 6_000_000_000, 1)


def flat_out():
    """Unshaped, this puts all that a's hosts can send through its one relay, to two sites."""
    links = [(*pair, 1, 0, 100_000) for pair in ("ab", "ac", "bc")]
    scenario = streams_only("one-relay", links, 16, 3_000_000_000, 3)
    scenario["streams"].append(scenario["streams"][0] | {"to": "c"})
    return scenario


def one_lane():
    """With one relay a site, one lane carries a link of 10 Gbit/s."""
    return streams_only("one-lane", [("a", "b", 20, 0.1, 10_000)], 16, 2_000_000_000, 4)


def one_endpoint():
    """Between two sites, a host sends its whole gradient and receives as much."""
    scenario = streams_only("one-endpoint", [("a", "b", 1, 0, 100_000)], 0, 0, 5)
    return scenario | {"streams": [], "job": embedded("one-host")["job"] | {"steps": 5, "compute_s": 2}}


def lone_small():
    scenario = embedded("larkspur")
    scenario["job"].update(bytes=64 << 10, rings=1, steps=15, compute_s=0.5)
    return scenario


def slow_host():
    scenario = embedded("larkspur")
    scenario["job"]["steps"] = 5
    return scenario | {"faults": [{"step": 1, "after_s": 0, "do": "slow", "targets": ["host/dublin/1"], "mbps": SLOW_HOST_MBPS}]}


def with_links(scenario, **changes):
    return scenario | {"links": [link | changes for link in scenario["links"]]}


def one_link_scenarios():
    """Returns one-link.json's variants by name."""
    base = embedded("one-link")
    alone = base | {"tenants": []}
    found = {"one-link-alone": alone, "one-link-jitter": with_links(alone, jitter_ms=30)}
    for tcp, flows in TENANTS:
        crowded = base | {"tenants": [base["tenants"][0] | {"tcp": tcp, "flows": flows}]}
        if tcp == "cubic":  # which random loss would keep from filling the link
            crowded = with_links(crowded, loss_pct=0)
        for queue_ms in QUEUES_MS:
            found[f"one-link-{tcp}{flows}-q{queue_ms}"] = with_links(crowded, queue_ms=queue_ms)
    return {name: scenario | {"name": name} for name, scenario in found.items()}


def real_network_variants(seeds):
    """Networks with other tenants, wandering delay and bursts of loss."""
    found = {name: Variant(embedded(name), raw=True) for name in ("rough", "gusty")}
    found["larkspur-raw"] = Variant(embedded("larkspur"), raw=True)
    found["rough-40"] = Variant(with_links(embedded("rough"), jitter_ms=40, loss_burst_ms=40), raw=True)
    found["crowded"] = Variant(embedded("crowded"), raw=True, scale=TENANT_SCALE)
    for name, scenario in one_link_scenarios().items():
        found[name] = Variant(scenario, raw=True, scale=TENANT_SCALE, light=True)
        found[f"{name}-gloo"] = Variant(scenario, peer=GLOO, scale=TENANT_SCALE, light=True)
        found[f"{name}-nobody"] = Variant(scenario, peer="nobody", scale=TENANT_SCALE, light=True)
    for count in (2, 4):
        alone = found["one-link-alone"].scenario
        found[f"clusters-{count}"] = Variant(alone, ["--clusters", str(count)], raw=True, scale=TENANT_SCALE)
    for seed in seeds:
        found[f"mixed-{MIXED_SEEDS_FROM + seed}"] = Variant(seed=MIXED_SEEDS_FROM + seed, calm=False, raw=True, scale=TENANT_SCALE)
    return found


def rate_variants():
    """Wide trunks, buckets, short queues and machines that are short of CPU."""
    alone = embedded("one-link") | {"tenants": []}
    policer = {"queue_ms": 0, "bucket_ms": 250}
    one_link = {
        "policer": Variant(with_links(alone, **policer)),
        "short-queue": Variant(with_links(alone, queue_ms=2)),
        "policer-bbr": Variant(with_links(embedded("one-link"), **policer)),
        "spare-bbr": Variant(embedded("one-link"), ["--share", "0"]),
        "spare-policer-bbr": Variant(with_links(embedded("one-link"), **policer), ["--share", "0"]),
    }
    found = {name: replace(variant, raw=True, scale=TENANT_SCALE, light=True) for name, variant in one_link.items()}
    for name in ("spare-bbr", "spare-policer-bbr"):
        found[f"{name}-nobody"] = replace(found[name], peer="nobody")
    found |= {f"{name}-wide": Variant(embedded(name), WIDE) for name in ("larkspur", "policed", *KEPT)}
    found["larkspur-published"] = Variant(embedded("larkspur"), own_steps=True)
    found["short-of-cpu"] = Variant(embedded("one-host"), ["--hosts", "1", "--dtype", "f32"], full_rate=True, wrapper=EIGHT_CORES)
    for name in ("larkspur", "crowded", "policed"):
        found[f"{name}-gloo"] = Variant(embedded(name), peer=GLOO_ON_MESH, scale=TENANT_SCALE)
    return found


def codec_variants():
    larkspur, random = embedded("larkspur"), ["--values", "random"]
    found = {"larkspur-random": Variant(larkspur, random), "larkspur-random-raw": Variant(larkspur, random, raw=True)}
    found["overlap"] = Variant(embedded("overlap"))
    for name, (flags, _) in CODECS.items():
        found |= {name: Variant(larkspur, flags), f"{name}-unchecked": Variant(larkspur, flags, wrapper=UNCHECKED)}
    return found


def variants(seeds):
    hol, storm = embedded("head-of-line"), embedded("storm")
    found = {name: Variant(embedded(name)) for name in ("larkspur", "skewed", "storm", "exodus", "herd", "herd-swing", "head-of-line")}
    found |= {
        "larkspur-ring": Variant(embedded("larkspur"), RING),
        "larkspur-direct": Variant(embedded("larkspur"), RING + DIRECT),
        "skewed-ring": Variant(embedded("skewed"), RING),
        "sick": Variant(embedded("sick")),
        "slow-host": Variant(slow_host()),
        "storm-no-faults": Variant(storm | {"faults": []}),
        "head-of-line-even": Variant(with_streams(hol, skew=0)),
        "head-of-line-400": Variant(with_streams(hol, count=400)),
        "head-of-line-even-400": Variant(with_streams(hol, count=400, skew=0)),
        "no-detour": Variant(uplink_bound()),
        "no-detour-direct": Variant(uplink_bound(), DIRECT),
        "one-stream": Variant(three_paths(), ["--hosts", "1"], full_rate=True),
        "one-relay": Variant(flat_out(), ONE_RELAY, full_rate=True, wrapper=LOOPBACK_1500),
        "one-lane": Variant(one_lane(), ONE_LANE, full_rate=True),
        "one-lane-capped": Variant(one_lane(), ONE_LANE + ["--flow-mbps", "3000"], full_rate=True),
        "one-lane-jumbo": Variant(one_lane(), ONE_LANE + ["--mtu", "8500"], full_rate=True),
        "circles": Variant(embedded("larkspur"), ["--scale", "100", "--hosts", "64", "--relays", "40", "--lane-mbps", "5"]),
        "one-host": Variant(embedded("one-host"), ["--hosts", "1", "--relays", "4"], full_rate=True),
        "four-hosts": Variant(embedded("one-host"), ["--hosts", "4", "--relays", "4"], full_rate=True),
        "one-endpoint": Variant(one_endpoint(), ["--hosts", "1", "--relays", "4", "--unshaped"], full_rate=True),
        "small": Variant(lone_small(), full_rate=True),
        "relays-4": Variant(embedded("larkspur"), ["--scale", "25", "--hosts", "2", "--relays", "4"]),
        "relays-40": Variant(embedded("larkspur"), ["--scale", "25", "--hosts", "2", "--relays", "40"]),
    }
    for name, sites in SUBSETS.items():
        found[name] = Variant(embedded("larkspur"), ["--without", sites], raw=True)
    for seed in seeds:
        found[f"generated-{seed}"] = Variant(seed=seed)
        found[f"generated-{seed}-ring"] = Variant(seed=seed, flags=RING)
    found |= codec_variants() | real_network_variants(seeds) | rate_variants()
    return found | {f"{name}-earlier": replace(variant, earlier=True) for name, variant in found.items()}


def near_floor(group, variant, times, plus, figure="mean_s"):
    return Target(group, f"{variant}: {figure}", f"{times} x floor + {plus} s", [variant],
                  lambda r: (r[figure], times * (r["mean_floor_s"] or 0) + plus))


def at_most(group, variant, figure, limit):
    return Target(group, f"{variant}: {figure}", f"{limit:g}", [variant], lambda r: (r[figure], limit))


def against(group, variant, other, times, figure="mean_s"):
    return Target(group, f"{variant}: {figure}", f"{times:.3g} x {other}", [variant, other],
                  lambda r, o: (r[figure], times * o[figure]))


def overflow(group, variant, percent):
    return Target(group, f"{variant}: overflow, % of wan_bytes", f"{percent}", [variant],
                  lambda r: (100 * r["overflow_bytes"] / max(r["wan_bytes"], 1), percent))


def fault_cost(step, extra, variant="storm", without="storm-no-faults"):
    def judge(faulty, calm):
        if step < min(len(faulty["steps"]), len(calm["steps"])):
            return faulty["steps"][step]["sync_s"], calm["steps"][step]["sync_s"] + extra
        return None

    return Target(variant, f"{variant}: step {step}", f"no faults + {extra} s", [variant, without], judge)


def sick_targets():
    found = []
    for fault in embedded("sick")["faults"]:
        found += [fault_cost(fault["step"], 1, "sick", "larkspur"), fault_cost(fault["step"] + 1, 0.3, "sick", "larkspur")]

    def misnamed(r):
        ill = {" ".join(fault["targets"][0].split("/", 1)) for fault in embedded("sick")["faults"] if fault["step"] + 1 < len(r["steps"])}
        return len(ill ^ {incident["subject"] for incident in r.get("incidents", [])}), 0

    def slow_steps(chosen, copies):
        """The host must send and receive its shards at least once, and in a ring nearly twice."""

        def judge(r):
            allowed = copies(r) * 8 * r["gradient_bytes"] / r["hosts"] / (SLOW_HOST_MBPS * 1e6 / r["scale"])
            times = [step["sync_s"] for step in r["steps"][chosen]]
            return (max(times), 1.2 * allowed + 0.7) if times else None

        return judge

    return found + [
        Target("sick", "sick: machines missed or wrongly named", "0", ["sick"], misnamed),
        Target("slow-host", "slow-host: the step that finds it", "1.2 x a ring on its network + 0.7 s", ["slow-host"],
               slow_steps(slice(1, 2), lambda r: 2 * (r["sites"] - 1) / r["sites"])),
        Target("slow-host", "slow-host: worst later step", "1.2 x its shards once + 0.7 s", ["slow-host"],
               slow_steps(slice(2, None), lambda r: 1)),
    ]


def every_step_near_floor(group, variant, times, plus):
    def judge(r):
        """Returns the step that comes nearest to its own limit, or goes furthest beyond it."""
        steps = [(step["sync_s"], times * step["floor_s"] + plus) for step in r["steps"]]
        return max(steps, key=lambda step: step[0] - step[1])

    return Target(group, f"{variant}: worst step", f"{times} x its floor + {plus} s", [variant], judge)


def exodus_targets():
    """The lab gives each step the floor of the sites that took part in it."""
    faults = embedded("exodus")["faults"]
    struck = {fault["step"] for fault in faults}

    def returns(r):
        """For each site that comes back: the steps that begin from then on, up to its first as a member."""
        for fault in faults:
            if "for_s" in fault and fault["step"] < len(r["steps"]):
                site = fault["targets"][0].split("/")[1]
                back = r["steps"][fault["step"]]["start_s"] + fault["after_s"] + fault["for_s"]
                later = [step for step in r["steps"] if step["start_s"] >= back]
                outcomes = [step["outcomes"][site] for step in later]
                if "committed" in outcomes:
                    yield later[: outcomes.index("committed") + 1]
                elif len(later) > 3:
                    yield later

    def loss(r):
        times = [step["sync_s"] for step in r["steps"] if step["step"] in struck]
        return (max(times), 8) if times else None

    def others(r):
        pairs = [(step["sync_s"], 1.5 * step["floor_s"] + 0.5) for step in r["steps"] if step["step"] not in struck]
        return max(pairs, key=lambda pair: pair[0] / pair[1])

    def readmission(r):
        counts = [len(steps) for steps in returns(r)]
        return (max(counts), 3) if counts else None

    def cost(r):
        """Beyond what a step would take at the usual ratio to its floor, in this run."""
        during = [step for steps in returns(r) for step in steps]
        calm = [step["sync_s"] / step["floor_s"] for step in r["steps"] if step["step"] not in struck and step not in during]
        return (max(step["sync_s"] - median(calm) * step["floor_s"] for step in during), 1) if during else None

    return [
        Target("exodus", "exodus: a step that loses a site", "8", ["exodus"], loss),
        Target("exodus", "exodus: the worst other step", "1.5 x survivors' floor + 0.5 s", ["exodus"], others),
        Target("exodus", "exodus: steps until a member again", "3", ["exodus"], readmission),
        Target("exodus", "exodus: a return's cost to a step", "1", ["exodus"], cost),
    ]


def wan_ratio(r):
    least = 2 * (r["sites"] - 1) * r["gradient_bytes"] * len(r["steps"])
    return r["wan_bytes"] / max(least, 1), 1.25


def relay_costs():
    """The first step, in which lanes find their rate and buffers are made, is not steady state."""
    gigabytes = sum(stream["bytes"] for stream in flat_out()["streams"]) / 1e9

    def allocations(r):
        counts = [step["largest"]["relay"]["allocations"] for step in r["steps"]]
        return (counts[-1] - counts[0]) / (len(counts) - 1) / (gigabytes * 1e9 / 1500), 0.01

    def steady(what, limit, figure):
        return Target("one-relay", f"one-relay: {what}", f"{limit:g}", ["one-relay"],
                      lambda r: (mean(map(figure, r["steps"][1:])), limit))

    return [
        steady("seconds per 10 Gbit", 1, lambda step: step["streams_s"] / (gigabytes * 0.8)),
        steady("CPU-seconds per GB", 2.5, lambda step: step["busiest_cpu_s"]["relay"] / gigabytes),
        at_most("one-relay", "one-relay", "peak_relay_rss_bytes", 256e6),
        Target("one-relay", "one-relay: allocations per packet", "0.01", ["one-relay"], allocations),
    ]


def small_median(r):
    longest = max(link["rtt_ms"] for link in lone_small()["links"]) / 1000
    return median(step["sync_s"] for step in r["steps"]), 3 * longest


def endpoint_memory(r):
    """The lab's host itself holds its shards three times: the input and two results."""
    shards = r["gradient_bytes"] / r["hosts"]
    return r["peak_host_rss_bytes"] - 3 * shards, 2 * shards + 256e6


def full_rate_targets():
    def resent(r):
        chunks = 2 * (r["sites"] - 1) * r["gradient_bytes"] / CHUNK_BYTES * len(r["steps"])
        return 100 * sum(step["resent_chunks"] for step in r["steps"]) / chunks, 1

    def gbit_each_way(r):
        """Of the gradient. The first step, in which lanes find their rate, is not steady state."""
        return 8e-9 * r["gradient_bytes"] / mean(step["sync_s"] for step in r["steps"][1:]), 20

    return [
        at_most("one-host", "one-host", "mean_s", 3),
        against("one-host", "one-host", "four-hosts", 1.1),
        Target("one-host", "one-host: % of chunks resent", "1", ["one-host"], resent),
        Target("one-endpoint", "one-endpoint: Gbit/s each way", "20", ["one-endpoint"], gbit_each_way, at_least=True),
        Target("one-endpoint", "one-endpoint: its memory", "2 x shards + 256 MB", ["one-endpoint"], endpoint_memory),
    ]


def role_cpu(role, variant, times, first):
    """In steps only: between them the lab's hosts make and check gradients."""

    def judge(r):
        return mean(step["cpu_s"][role] for step in r["steps"]) / (r["gradient_bytes"] / 1e9), times * first

    return Target(f"{role}-cpu", f"{variant}: {role}s' CPU-s per GB of gradient", f"{times} x {first}", [variant], judge)


def lane_targets():
    def compared(variant, what, times, figure):
        def steady(r):
            return mean(map(figure, r["steps"][1:]))

        return Target("one-lane", f"{variant}: {what}", f"{times} x one-lane", [variant, "one-lane"],
                      lambda r, plain: (steady(r), times * steady(plain)))

    return [
        compared("one-lane-capped", "streams_s", 1.15, lambda step: step["streams_s"]),
        compared("one-lane-jumbo", "relays' CPU-s", 0.9, lambda step: step["cpu_s"]["relay"]),
    ]


def idle_relay(r):
    idle = [step["idle_cores"]["relay"] for step in r["steps"][1:] if "idle_cores" in step]
    return (100 * mean(idle), 2) if idle else None


def plan_time(sites, limit):
    return Target("planner", f"planner: worst ms for {sites} sites", f"{limit}", ["planner"], lambda r: (r["worst_ms"][str(sites)], limit))


def no_slower_than_gloo(report, gloo):
    if all(tenant["share_in_steps"] >= TENANT_SHARE for tenant in gloo.get("tenants", [])):
        return report["mean_s"], gloo["mean_s"]
    return report["mean_s"], math.inf


def tenant_in_steps(report):
    return report["tenants"][0]["share_in_steps"], TENANT_SHARE


def tenant_between_steps(report, nobody):
    got, alone = (r["tenants"][0]["share_between"] for r in (report, nobody))
    return None if None in (got, alone) else (got, 0.9 * alone)


def one_link_targets(name, scenario):
    found = [
        near_floor("one-link", name, 1.5, 0.5),
        Target("one-link", f"{name}: mean_s", "Gloo, if tenants keep 30%", [name, f"{name}-gloo"], no_slower_than_gloo),
    ]
    if scenario["tenants"]:
        found += [
            Target("one-link", f"{name}: tenant's share in steps", f"{TENANT_SHARE}", [name], tenant_in_steps, at_least=True),
            Target("one-link", f"{name}: tenant's share between", "0.9 x alone", [name, f"{name}-nobody"],
                   tenant_between_steps, at_least=True),
        ]
    return found


def fair_share(count):
    variant = f"clusters-{count}"
    return Target("clusters", f"{variant}: least share", "0.8 x equal", [variant],
                  lambda r: (min(cluster["share"] for cluster in r["clusters"]), 0.8 / count), at_least=True)


def real_network_targets(seeds):
    found = [target for name, scenario in one_link_scenarios().items() for target in one_link_targets(name, scenario)]
    found += [
        near_floor("crowded", "crowded", 1.6, 0.7),
        near_floor("rough", "rough", 1.4, 0.5),
        near_floor("rough", "rough-40", 1.6, 0.7),
        near_floor("gusty", "gusty", 1.5, 0.4),
        at_most("larkspur-raw", "larkspur-raw", "mean_s", 1.03 * LARKSPUR_RAW_S),
        overflow("larkspur-raw", "larkspur-raw", 1),
    ]
    for count in (2, 4):
        found += [fair_share(count), overflow("clusters", f"clusters-{count}", 5)]
    return found + [near_floor("mixed", f"mixed-{MIXED_SEEDS_FROM + seed}", 1.7, 0.7) for seed in seeds]


def tenants_keep(variant):
    return Target("tenants", f"{variant}: least share of a tenant in steps", f"{TENANT_SHARE}", [variant],
                  lambda r: (min(tenant["share_in_steps"] for tenant in r["tenants"]), TENANT_SHARE), at_least=True)


def tenant_is_spared(variant):
    def judge(report, nobody):
        return report["tenants"][0]["share_in_steps"], 0.8 * nobody["tenants"][0]["share_between"]

    return Target("tenants", f"{variant}: tenant's share in steps", "0.8 x alone", [variant, f"{variant}-nobody"], judge, at_least=True)


def relay_cpu(report):
    return sum(step["cpu_s"]["relay"] for step in report["steps"])


def rate_targets():
    limits = {"larkspur-wide": (2.6, 1.0), "larkspur-published": (2.5, 0.95), "policed-wide": (3.0, 1.15), "policer": (2.6, 1.3)}
    found = []
    for name, (seconds, bytes_ratio) in limits.items():
        found += [at_most("main", name, "mean_s", seconds), at_most("main", name, "bytes_ratio", bytes_ratio)]
    found += [
        at_most("main", "short-queue", "mean_s", 3.2),
        at_most("main", "short-of-cpu", "bytes_ratio", 1.05),
        against("main", "short-of-cpu", "short-of-cpu-earlier", 0.8),
        Target("main", "larkspur-wide: relays' CPU-s", "0.7 x earlier", ["larkspur-wide", "larkspur-wide-earlier"],
               lambda r, earlier: (relay_cpu(r), 0.7 * relay_cpu(earlier))),
        *map(tenants_keep, ("crowded-wide", "policer-bbr")),
        *map(tenant_is_spared, ("spare-bbr", "spare-policer-bbr")),
    ]
    for name in (*(f"{name}-wide" for name in KEPT), "one-link-bbr1-q50", "one-link-cubic1-q50"):
        found.append(against("kept", name, f"{name}-earlier", 1.05))
    return found + [Target("gloo", f"{name}-gloo: mean_s", "Braid's, wide", [f"{name}-gloo", f"{name}-wide"],
                           lambda gloo, r: (gloo["mean_s"], r["mean_s"]), at_least=True) for name in ("larkspur", "crowded", "policed")]


def cpu_per_gb(variant, role):
    """Has no limit of its own: it is what a gain in time has cost. A GB is one of any site's gradient."""
    def judge(r):
        return mean(step["cpu_s"][role] for step in r["steps"]) / (r["sites"] * r["gradient_bytes"] / 1e9), math.inf

    return Target("codecs", f"{variant}: {role} CPU-seconds per GB", "anything", [variant], judge)


def codec_targets():
    found = [against("codecs", "larkspur-random", "larkspur-random-raw", 1.02)]
    for name, (_, limit) in CODECS.items():
        found += [at_most("codecs", name, "mean_s", limit), against("codecs", name, f"{name}-unchecked", 1.03)]
    found.append(at_most("codecs", "overlap", "mean_s", 0.6))
    for name in (*CODECS, "larkspur-random", "overlap"):
        found.append(Target("codecs", f"{name}: worst_s", "mean + 1 s", [name], lambda r: (r["worst_s"], r["mean_s"] + 1)))
    return found + [cpu_per_gb(name, role) for name in ("larkspur-raw", *CODECS, "larkspur-random") for role in ("host", "relay")]


def targets(seeds):
    found = [
        near_floor("larkspur", "larkspur", 1.5, 0.5),
        near_floor("larkspur", "larkspur", 2, 1, "worst_s"),
        Target("larkspur", "larkspur: wan_bytes / least possible", "1.25", ["larkspur"], wan_ratio),
        overflow("larkspur", "larkspur", 3),
        near_floor("ring", "larkspur-ring", 1.25, 1),
        overflow("ring", "larkspur-ring", 3),
        against("direct", "larkspur-ring", "larkspur-direct", 2 / 3),
        near_floor("herd", "herd", 1.15, 0.5),
        at_most("herd", "herd", "weight_churn_per_s", 0.05),
        overflow("herd", "herd", 3),
        near_floor("herd-swing", "herd-swing", 1.25, 0.5),
        overflow("herd-swing", "herd-swing", 5),
    ]
    for variant in ("head-of-line", "head-of-line-even"):
        found += [
            near_floor(variant, variant, 1.25, 0.7),
            at_most(variant, variant, "peak_reorder_bytes", 40e6),
            against(variant, variant, f"{variant}-400", 1.5, "peak_reorder_bytes"),
            overflow(variant, variant, 5),
        ]
    found += [
        near_floor("storm", "storm", 2, 1),
        *(fault_cost(step, extra) for step, extra in ((1, 1), (2, 1), (3, 1), (4, 2), (8, 1))),
        overflow("storm", "storm", 3),
        *exodus_targets(),
        *(every_step_near_floor("subset", name, 1.5, 0.5) for name in SUBSETS),
        *sick_targets(),
        near_floor("skewed", "skewed", 1.7, 0.7),
        against("skewed", "skewed", "skewed-ring", 1.05),
        overflow("skewed", "skewed", 3),
        against("no-detour", "no-detour", "no-detour-direct", 1.05),
        overflow("no-detour", "no-detour", 3),
        at_most("one-stream", "one-stream", "mean_s", 20),
        *relay_costs(),
        *full_rate_targets(),
        *lane_targets(),
        role_cpu("host", "larkspur-raw", 0.5, FIRST_HOST_CPU_S),
        role_cpu("host", "larkspur", 0.8, FIRST_HOST_CPU_S),
        role_cpu("relay", "larkspur", 0.5, FIRST_RELAY_CPU_S),
        role_cpu("relay", "crowded", math.inf, FIRST_RELAY_CPU_S),
        Target("small", "small: median sync_s", "3 x longest round trip", ["small"], small_median),
        Target("larkspur", "larkspur: an endpoint's memory", "2 x shards + 256 MB", ["larkspur"], endpoint_memory),
        against("relays", "relays-40", "relays-4", 1.15),
        Target("relays", "relays-40: busiest idle relay, % of a core", "2", ["relays-40"], idle_relay),
        Target("circles", "circles: busiest idle relay, % of a core", "2", ["circles"], idle_relay),
        plan_time(6, 50),
        plan_time(12, 200),
    ]
    for seed in seeds:
        variant = f"generated-{seed}"
        found += [near_floor("generated", variant, 1.7, 0.7), against("generated", variant, f"{variant}-ring", 1.05)]
    return rate_targets() + found + codec_targets() + real_network_targets(seeds)
