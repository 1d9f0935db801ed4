"""Bouts of overlapping faults. A run has each once, in an order and with victims that its seed draws."""

import json
import signal
import time

import judge
import members
import work
from cluster import HOST_OF, LINKS, RELAYS


class Hung(Exception):
    """Progress that was owed did not come, so the run cannot go on."""


class Episodes:
    def __init__(self, cluster, draw, record, reader):
        self.cluster, self.draw, self.record, self.reader = cluster, draw, record, reader
        self.count, self.undos = 0, []

    def run(self):
        self.demand()
        self.demand()  # DDP takes steps of its own in its second forward pass
        episodes = [getattr(self, name) for name in dir(self) if name.startswith("episode_")]
        for episode in self.draw.sample(episodes, len(episodes)):
            print(f"{time.strftime('%T')} {episode.__name__.removeprefix('episode_')}", flush=True)
            time.sleep(self.draw.random())
            episode()
            self.heal()
            self.demand()
        for site in work.SITES:
            self.record("status", site=site, controller=self.cluster.controller_seen_from(site))
        self.record("healed")
        self.demand()
        self.wait(lambda events: not any(judge.Judge([*events, {"event": "stop", "t": time.time()}]).streams_end()))

    def wait(self, done):
        deadline = time.time() + work.HANG
        while not (met := done(self.reader.read())) and time.time() < deadline:
            time.sleep(0.3)
        return met

    def demand(self):
        """Wait, with the faults as they are, until every member commits and every pair carries a new stream."""
        since = time.time()
        met = self.wait(lambda events: not judge.owed(events, since, self.cluster.jobs))
        self.record("demand", since=since, jobs=self.cluster.jobs)
        for name in self.cluster.crashed():
            self.record("crashed", name=name)
        if not met:
            raise Hung
        self.demand_members(since, work.SITES)

    def demand_members(self, since, sites):
        """Wait until each of these sites has taken part in a new step of every elastic job."""
        met = self.wait(lambda events: not members.debts(events, since, sites))
        self.record("demand_members", since=since, sites=sites)
        if not met:
            raise Hung

    def note(self, undo, **fields):
        self.count += 1
        self.record("fault", fault=self.count, **fields)
        self.undos.append((self.count, undo))

    def heal(self):
        while self.undos:
            number, undo = self.undos.pop()
            undo()
            self.record("undo", fault=number)

    def fault(self, do, *words):
        self.note(lambda: self.cluster.lab("undo", number), do=do, targets=words)
        number = int(self.cluster.lab("fault", do, *words))

    def site(self):
        return self.draw.choice(work.SITES)

    def relays(self, sites, *dos):
        """Strike all but one relay of some sites."""
        for site in self.draw.sample(work.SITES, sites):
            for relay in self.draw.sample(range(RELAYS), RELAYS - 1):
                self.fault(self.draw.choice(dos or ("kill", "pause", "isolate")), f"relay/{site}/{relay}")

    def kill(self, role, jobs, also=()):
        """Kill a program amid relay faults. It and the other roles named, on its host, start again on healing. Returns its site."""
        self.relays(1)
        name = (role, self.site(), HOST_OF.get(role, self.draw.randrange(2)), self.draw.randrange(2) if role == "sync" else 0)
        names = [name, *(other for other in self.cluster.programs if other[0] in also and other[1:3] == name[1:3])]
        self.note(lambda: self.cluster.restart(names * (role != "backend")), do="kill", victim=role, at=name[1], host=name[2], hurts=jobs)
        self.cluster.signal(name, signal.SIGKILL)
        time.sleep(self.draw.uniform(0.5, 3))
        return name[1]

    def relaunch_backend(self):
        """Once the survivors have been told, launch the backend's world again under a new name."""
        self.wait(lambda events: not any(judge.Judge([*events, {"event": "stop", "t": time.time()}]).deaths_are_seen()))
        self.heal()
        self.record("retired", job=self.cluster.jobs[-1])
        self.cluster.generation["backend"] += 1
        self.cluster.restart([name for name in self.cluster.programs if name[0] == "backend"])
        self.demand()

    def withhold(self, sites):
        """Keep the Go job's step open, with the votes of all but these sites cast."""
        since = time.time()
        for site in sites:
            self.cluster.hold_file(site).touch()
        self.wait(lambda events: any(e["event"] == "withheld" and e["t"] > since for e in events))
        time.sleep(2)

    def restart_go_hosts(self, sites, **fields):
        names = [("go", site, HOST_OF["go"], 0) for site in sites]
        for site in sites:
            self.note(lambda: None, do="kill", victim="go", at=site, host=HOST_OF["go"], together=sites, **fields)
        for name in names:
            self.cluster.signal(name, signal.SIGKILL)
        for site in sites:
            self.cluster.hold_file(site).unlink(missing_ok=True)
        self.cluster.restart(names)

    # Faults that leave a path. They stay until everything has made progress.

    def episode_relays_killed(self):
        self.relays(4, "kill")
        self.demand()

    def episode_relays_paused_or_isolated(self):
        self.relays(4, "pause", "isolate")
        self.demand()

    def episode_only_relays_that_have_just_woken(self):
        spared = {site: self.draw.randrange(RELAYS) for site in work.SITES}
        self.fault("pause", *(f"relay/{site}/{n}" for site in work.SITES for n in range(RELAYS) if n != spared[site]))
        time.sleep(self.draw.uniform(7, 12))  # long enough for their partners to give them up
        self.demand()
        self.heal()
        self.fault("kill", *(f"relay/{site}/{n}" for site, n in spared.items()))
        self.demand()

    def episode_links_change_under_a_dead_controller(self):
        self.fault("kill", "controller")
        time.sleep(5)
        self.demand()  # each pair has one stream at a time, so those that knew the controller have ended
        before = {site: self.cluster.forwarded_bytes(site) for site in work.SITES}
        time.sleep(10)  # every capacity changes
        for site, (sent_before, direct_before) in before.items():
            sent, direct = self.cluster.forwarded_bytes(site)
            self.record("unplanned", site=site, sent=sent - sent_before, direct=direct - direct_before)
        for a, b in self.draw.sample(LINKS, 2):  # two cuts cannot split four sites
            self.fault("cut", f"link/{a}/{b}")
            self.demand()
            time.sleep(5)
        self.demand()

    def episode_only_a_chain_and_no_controller(self):
        self.fault(self.draw.choice(("kill", "pause", "isolate")), "controller")
        a, b, c, d = self.draw.sample(work.SITES, 4)
        self.fault("cut", f"link/{a}/{c}", f"link/{d}/{b}", f"link/{a}/{d}", f"link/{d}/{a}")
        self.demand()

    def episode_damaged_links(self):
        for do, amount in (("loss", "--pct=15"), ("corrupt", "--pct=1"), ("duplicate", "--pct=10"), ("reorder", "--pct=20"), ("delay", "--ms=100")):
            self.fault(do, *(f"link/{a}/{b}" for a, b in self.draw.sample(LINKS, 2)), amount)
        self.fault("kill", "controller")
        self.demand()

    def episode_elastic_jobs_lose_a_site(self):
        """Relays that fail along with the site must leave over half of a panel. More may fail a few seconds before it."""
        away, *others = self.draw.sample(work.SITES, 4)
        for before, together in (2, 0), (0, 1):
            self.relays(before)
            self.demand()
            time.sleep(5)  # for the panels to move
            self.relays(together)
            self.fault("isolate", f"site/{away}")
            self.demand_members(time.time(), others)
            self.heal()
        self.demand()
        self.relays(2)  # too many, so the jobs may wait, and must go on once all is healed
        self.fault("isolate", f"site/{away}")
        time.sleep(10)

    def episode_elastic_ranks_killed(self):
        for codec in work.MIN_SITES:
            away = self.kill(codec, [])
            self.demand_members(time.time(), [site for site in work.SITES if site != away])
            self.heal()

    def episode_elastic_ranks_killed_before_they_vote(self):
        """The others have voted for sums that hold the victim's inputs. Kills at drawn moments can miss that."""
        for codec in work.MIN_SITES:
            away, host, since = self.site(), self.draw.randrange(2), time.time()
            name, hold_file = (codec, away, host, 0), self.cluster.hold_file(codec, away, host)
            hold_file.touch()
            self.wait(lambda events, since=since: any(e["event"] == "held_back" and e["t"] > since for e in events))
            time.sleep(2)  # for the others' votes
            self.note(lambda name=name: self.cluster.restart([name]), do="kill", victim=codec, at=away, host=host, hurts=[])
            self.cluster.signal(name, signal.SIGKILL)
            hold_file.unlink()
            self.demand_members(time.time(), [site for site in work.SITES if site != away])
            self.heal()

    def episode_a_site_is_late(self) -> None:
        """Once within the grace, and once far beyond it. Neither is recorded as a fault, so neither excuses anything else."""
        time.sleep(members.AFTERMATH)
        self.demand_members(time.time(), work.SITES)
        now = max(e["iteration"] for e in self.reader.read() if e["event"] == "sent" and e["job"] == work.GRACED)
        site, draft = self.site(), self.cluster.hold_file("draft")
        draft.write_text(json.dumps({now + 4: work.GRACE / 2, now + 6: 5 * work.GRACE}))
        late_file = draft.rename(self.cluster.hold_file("late", site))
        self.wait(lambda events: any((e["event"], e.get("job"), e.get("site")) == ("sent", work.GRACED, site) and e["iteration"] > now + 6 for e in events))
        late_file.unlink()

    # Faults that stop someone. They are lifted on a timer.

    def episode_every_relay_of_a_site_killed(self):
        self.fault("kill", f"relay/{self.site()}/*")
        time.sleep(self.draw.uniform(1, 4))

    def episode_site_cut_off_until_in_doubt(self):
        self.fault("isolate", f"site/{self.site()}")
        time.sleep(work.PATIENCE + 5)

    def episode_site_cut_off_before_it_votes(self):
        site = self.site()
        self.withhold([site])
        self.fault("isolate", f"site/{site}")
        time.sleep(work.PATIENCE + 5)
        self.cluster.hold_file(site).unlink()

    def episode_sites_split_evenly(self):
        a, b, c, d = self.draw.sample(work.SITES, 4)
        self.fault("cut", *(f"link/{x}/{y}" for x, y in LINKS if (x in (a, b)) == (y in (c, d))))
        time.sleep(work.PATIENCE + 5)

    def episode_hosts_isolated(self):
        self.fault("isolate", *(f"host/{self.site()}/{host}" for host in range(4)))
        time.sleep(self.draw.uniform(2, 6))

    def episode_programs_paused(self):
        for role in ("agent", "sync", "backend", "forward", "go", *work.MIN_SITES):
            name = self.draw.choice([name for name in self.cluster.programs if name[0] == role])
            self.note(lambda name=name: self.cluster.signal(name, signal.SIGCONT), do="pause", targets=name)
            self.cluster.signal(name, signal.SIGSTOP)
        time.sleep(self.draw.uniform(2, 6))

    def episode_rank_killed(self):
        self.kill("sync", ["sync"])

    def episode_backend_rank_killed(self):
        self.kill("backend", self.cluster.jobs[-1:])
        self.relaunch_backend()

    def episode_agent_killed(self):
        self.kill("agent", self.cluster.jobs[1:], also=["sync", *work.MIN_SITES])
        self.relaunch_backend()

    def episode_forwarder_and_go_host_killed(self):
        for _ in range(3):
            self.kill("forward", [])
            self.heal()
            self.kill("go", self.cluster.jobs[:1])
            self.heal()
            self.demand()

    def episode_majority_forgets_before_the_survivor_votes(self):
        survivor, *victims = self.draw.sample(work.SITES, 4)
        self.withhold([survivor])
        self.restart_go_hosts(victims, hurts=self.cluster.jobs[:1])
        time.sleep(self.draw.uniform(1, 3))
        self.cluster.hold_file(survivor).unlink()

    def episode_majority_forgets_after_the_survivor_votes(self):
        victims, job = self.draw.sample(work.SITES, 3), self.cluster.jobs[0]
        self.withhold(victims)
        self.restart_go_hosts(victims, hurts=[job], may_lose=True)
        self.heal()
        since = time.time()
        self.wait(lambda events: len(judge.losers(events, job)) == len(work.SITES) or not judge.owed(events, since, [job]))
        if judge.losers(self.reader.read(), job):
            self.cluster.generation["go"] += 1
            self.restart_go_hosts(work.SITES, hurts=[])
