"""The last moments of a script. Its arguments are the case, a folder that all share, and the job's timeout."""

import os
import signal
import sys
import time
from pathlib import Path

import numpy as np

import braid
from braid._mail import Mailbox

case, folder, timeout = sys.argv[1], Path(sys.argv[2]), float(sys.argv[3])
site = braid.locate()[0]


def tell(name, text=""):
    (folder / f".{name}").write_text(str(text))
    (folder / f".{name}").rename(folder / name)


def hear(name):
    while not (folder / name).exists():
        time.sleep(0.02)
    return (folder / name).read_text()


def join(**options):
    return braid.join(folder.name, hosts={name: [0] for name in ("east", "west", "north")}, timeout=timeout, **options)


def last_step(**options):
    """North votes first, and the others when they are told to."""
    with join(**options) as job:
        job.all_reduce(np.ones(1, np.float32))
        tell(f"{site} is ready")
        if site != "north":
            hear("go")
        with job.step():
            pass
    tell(f"{site} has finished")


def last_elastic_step():
    last_step(min_sites=2, patience=timeout)


def death():
    job = join()
    job.all_reduce(np.ones(1, np.float32))
    tell(f"{site} is ready")
    if site == "north":
        hear("go")
        os.kill(os.getpid(), signal.SIGKILL)
    try:
        job.all_reduce(np.ones(1, np.float32))
    except braid.AbortedError as error:
        tell(f"{site} has finished", error)


def death_of_an_impatient_rank():
    """Its agent closes the job after its patience, of a few seconds. The others take no step until the outage is over."""
    job = join(patience=3)
    job.all_reduce(np.ones(1, np.float32))
    tell(f"{site} is ready")
    if site == "north":
        hear("go")
        os.kill(os.getpid(), signal.SIGKILL)
    hear("it is over")
    for _ in range(20):
        try:
            job.barrier()
        except braid.AbortedError as error:
            reason = str(error)
            if "died" in reason:
                break
    tell(f"{site} has finished", reason)


def last_sends():
    """East sends one message, and when it is told to, up to so many more, until the agent takes none. West counts them."""
    mailbox, count = Mailbox(timeout), 0
    try:
        if site == "west":
            tell("address", mailbox.address)
            while True:
                mailbox.wait(mailbox.receive(0, 0, 0, lambda data: None), timeout)
                count += 1
                tell("one has come")
        while count == 0 or count <= int(hear("go")):
            mailbox.wait(mailbox.send(0, 0, 1, hear("address"), 0, np.zeros(8192, np.uint8)), 1 if count else timeout)
            count += 1
    except braid.BraidError as error:
        tell(f"{site} has failed", error)
    tell(f"{site} has finished", count)
    os._exit(0)


def signals_in_its_own_group():
    os.setpgid(0, 0)
    signals()


def signals():
    """Takes longer over its checkpoint than the agent waits before it passes a signal on."""
    got = []
    for number in (signal.SIGINT, signal.SIGTERM, signal.SIGUSR1):
        signal.signal(number, lambda number, _: got.append(signal.Signals(number).name))
    tell("ready")
    while not got:
        time.sleep(0.02)
    time.sleep(5)
    tell("got", " ".join(got))


globals()[case]()
