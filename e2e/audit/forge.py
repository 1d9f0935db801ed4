"""Show that every rule can fail: spoil a clean record in one way at a time, and judge it again."""

import judge
import work


def edit(test, change):
    """Return a forgery that changes the middle one of the events which pass a test."""

    def forge(events):
        places = [i for i, e in enumerate(events) if test(e)]
        i = places[len(places) // 2]
        return [*events[:i], {**events[i], **change(events[i])}, *events[i + 1 :]]

    return forge


def drop(test):
    return lambda events: [e for e in events if not test(e)]


def like(event, **fields):
    return lambda e: e["event"] == event and all(e.get(name) == value for name, value in fields.items())


def shortened(read):
    return {"count": read["count"] - 1, "sha": judge.true_prefix(read["stream"], read["way"], read["count"] - 1)[0]}


def with_other_inputs(job):
    """The lightest site's inputs are the easiest to miss under a codec's bound."""
    return lambda events: [{**e, "nonce": 1} if like("sent", job=job, iteration=3, site="north")(e) else e for e in events]


def made_punctual(events: list[dict]) -> list[dict]:
    """Have each late rank begin its step when it began to dawdle."""
    due = {(e["process"], e["iteration"]): e["t"] for e in events if e["event"] == "dawdles"}
    return [{**e, "t": due.get((e["process"], e["iteration"]), e["t"])} if e["event"] == "sent" else e for e in events]


SYNC_COMMIT = like("end", job="sync", outcome="committed")
SYNC_ABORT = like("end", job="sync", outcome="aborted")
FORWARDED = like("read", carrier="forward", way="out", clean=True)

FORGERIES = [
    ("exact_streams", edit(FORWARDED, lambda e: {"sha": "0"})),
    ("exact_streams", edit(FORWARDED, shortened)),
    ("streams_end", drop(like("closed", carrier="forward", way="back"))),
    ("streams_fail_for_a_cause", drop(like("fault", victim="forward"))),
    ("exact_results", edit(SYNC_COMMIT, lambda e: {"results": [*e["results"][:2], {**e["results"][2], "sha": "0"}]})),
    ("exact_results", lambda events: [{**e, "nonce": 1} if like("begin", iteration=3, site="east")(e) else e for e in events]),
    ("one_outcome", edit(lambda e: SYNC_ABORT(e) and "step" in e, lambda e: {"outcome": "committed"})),
    ("one_outcome", lambda events: [{**e, "step": 0} if like("withheld")(e) or like("end", job="go-0", iteration=0)(e) else e for e in events]),
    ("majority_decides", lambda events: [{**e, "site": "nowhere"} if like("doubt")(e) else e for e in events]),
    ("majority_decides", lambda events: [{**e, "blames": "nowhere"} if "blames" in e else e for e in events]),
    ("lost_by_all_or_none", edit(like("raised", kind="AgentError", job="sync"), lambda e: {"kind": "JobLostError"})),
    ("inputs_intact", edit(SYNC_ABORT, lambda e: {"intact": False})),
    ("aborts_have_a_cause", lambda events: [{**e, "blames": "nowhere"} if "blames" in e else e for e in events]),
    ("right_exceptions", edit(like("raised", kind="AgentError", job="sync"), lambda e: {"kind": "JobLostError"})),
    ("deaths_are_seen", drop(like("raised", kind="AgentError"))),
    ("catching_up", edit(lambda e: e["event"] == "joined" and e["commits"], lambda e: {"commits": 0})),
    ("progress", drop(like("closed", carrier="forward", site="east"))),
    ("new_streams_go_direct", edit(like("unplanned"), lambda e: {"direct": e["sent"] / 2})),
    ("controller_resumes", edit(like("status"), lambda e: {"controller": "absent"})),
    ("one_membership", edit(like("got", outcome="committed"), lambda e: {"members": e["members"][1:]})),
    ("one_membership", edit(lambda e: like("got", job="int8")(e) and len(e.get("members", ())) == 4, lambda e: {"outcome": "excluded"})),
    *(("members_results", with_other_inputs(job)) for job in work.MIN_SITES),
    ("one_state", edit(like("sent"), lambda e: {"state": "0"})),
    ("members_abort_for_a_cause", edit(like("got"), lambda e: {"why": "the check of the sum failed"})),
    ("members_abort_for_a_cause", drop(like("fault"))),
    ("left_out_for_a_cause", drop(like("fault"))),
    ("late_by_the_grace", made_punctual),
    ("late_sites_hold_up_nothing", lambda events: [{**e, "members": work.SITES} if like("got", job=work.GRACED)(e) else e for e in events]),
    ("late_sites_hold_up_nothing", drop(lambda e: like("got", job=work.GRACED)(e) and e["site"] not in e.get("members", ()))),
    ("most_sites_go_on", drop(like("got", site="east"))),
]


def unnoticed(events):
    """Return the rules that let a forgery pass."""
    return [rule for rule, forge in FORGERIES if not any(getattr(judge.Judge(forge(events)), rule)())]
