"""A NumPy rank of an elastic job with weights, which is named after its codec. It records what it sent and got back.

Its state is a digest of every result so far, so a site that replays a step wrongly, or not at all, differs for ever.
"""

import contextlib
import hashlib
import json
import os
import pathlib
import random
import signal
import sys
import time

import braid
import numpy as np
import work


def attempt(job, inputs, record, hold_file, looks):
    """Take one step, and return how it ended. If the file exists, give the inputs but never the vote."""
    outs = [values.copy() for values in inputs]
    try:
        try:
            with job.step() as step:
                handles = [step.all_reduce(out, op, out=out) for out, op in zip(outs, ("sum", "avg"))]
                if random.random() < looks:  # then a change of members must abort the step
                    handles[0].wait()
                if os.path.exists(hold_file):
                    withhold(handles, record)
        except braid.InDoubtError:
            return {"outcome": resolved(job), "resolved": True}, outs
    except braid.ExcludedError:
        return {"outcome": "excluded"}, outs
    except braid.AbortedError as error:
        return {"outcome": "aborted", "why": str(error)}, outs
    return {"outcome": "committed"}, outs


def withhold(handles, record):
    """Wait until the sums hold this rank's inputs, and then to be killed."""
    for handle in handles:
        handle.wait()
    record("held_back")
    signal.pause()


def resolved(job):
    while True:
        with contextlib.suppress(braid.InDoubtError):
            return "committed" if job.resolve() else "aborted"


def dawdle(job: braid.Job, record: work.Record, late_file: pathlib.Path) -> None:
    """Be late, if the file gives this iteration some seconds."""
    if late_file.exists() and (seconds := json.loads(late_file.read_text()).get(str(job.commits))):
        record("dawdles", iteration=job.commits, seconds=seconds)
        time.sleep(seconds)


def take_steps(job, record, hold_file, late_file):
    state = bytes(32)
    while True:
        if job.behind:
            job.timeout = 10 * work.HANG
            whole = job.catch_up().tobytes()
            state = whole[:32]
            record("caught_up", iteration=job.commits, intact=whole == work.padded(state))
        job.timeout = work.PATIENCE
        if late_file:
            dawdle(job, record, late_file)
        iteration, nonce = job.commits, random.getrandbits(32)
        inputs = work.member_operands(iteration, nonce)
        record("sent", iteration=iteration, nonce=nonce, state=state.hex())
        end, outs = attempt(job, inputs, record, hold_file, 0 if late_file else 0.2)  # a late site that looks loses its state
        if end["outcome"] == "committed":
            state = hashlib.sha256(state + b"".join(out.tobytes() for out in outs)).digest()
            end |= {"members": sorted(job.members), "results": [work.summary(out) for out in outs]}
        else:
            end["intact"] = all(map(np.array_equal, outs, inputs))
        record("got", iteration=iteration, nonce=nonce, **end)
        if job.state_wanted:
            job.share_state(np.frombuffer(work.padded(state), np.uint8), after=job.commits)


def main(directory, codec):
    site, host = os.environ["BRAID_SITE"], int(os.environ["BRAID_HOST"])
    record = work.Record(directory, job=codec, site=site, host=host, seat=str(host))
    record("start")
    hosts = {site: [0, 1] for site in work.SITES}
    try:
        grace, late_file = ({"grace": work.GRACE}, pathlib.Path(directory, f"hold-late-{site}")) if codec == work.GRACED else ({}, None)
        job = braid.join(codec, hosts=hosts, codec=codec, weights=work.WEIGHTS, min_sites=work.MIN_SITES[codec], **grace)
        take_steps(job, record, f"{directory}/hold-{codec}-{site}-{host}", late_file)
    except Exception as error:
        record("raised", kind=type(error).__name__, why=str(error))
        raise


if __name__ == "__main__":
    main(*sys.argv[1:])
