"""Jobs: one rank's membership of a training run."""

from __future__ import annotations

import atexit
import math
import os
import sys
import time
from collections import deque
from contextlib import suppress
from typing import Any, Callable, Iterable, Literal, Mapping, Sequence

import numpy as np

from ._arena import Arena, Segments
from ._arrays import Array, Bytes, Reduction, Tree, as_array, bytes_of, flatten, shaped_like
from ._connection import VERSION, Connection, Request, milliseconds
from ._lasting import LastingConnection
from ._settings import switch
from ._threads import haste, uninterrupted
from ._undo import Undo
from .errors import AbortedError, BraidError, ExcludedError, InDoubtError
from .step import GRACE, MARKS, Handle, Step, pieces

Schedule = Literal["auto", "ring", "trees"]
Codec = Literal["lossless", "raw", "int8", "int4"]

_STATE_WINDOW = 16 << 20  # bytes of shared memory that a state passes through
_FINISH_TIMEOUT = 5.0  # seconds for which an exit is held up; an abort needs two wide-area delays
_SEAT_POLL = 0.01  # seconds between questions about a seat, which takes a few wide-area delays
_MOST_NOTICES = 16  # they wait behind a commit, and more would fill the socket, and block


def locate(agent: str | None = None) -> tuple[str, int]:
    """The name of the agent's site, and the number of its host."""
    connection = Connection(agent)
    connection.close()
    return connection.site, connection.host


def join(
    name: str,
    *,
    local_rank: int = 0,
    local_size: int = 1,
    hosts: Mapping[str, Sequence[int]] | None = None,
    ranks: Mapping[str, Sequence[int]] | None = None,
    own_ranks: Sequence[int] | None = None,
    teams: int = 1,
    # Large sums leave a slow host for its siblings (journal/dealt-groups.md). Off because the caller must
    # bring each shard to the rank that carries it: braid.torch does so, and turns it on.
    dealt: bool = False,
    weights: Mapping[str, int] | None = None,
    schedule: Schedule = "auto",
    # The same bits on every run. Off because it is slower, 3.49 s against 2.69: turn it on to trace a divergence (journal/schedule.md).
    reproducible: bool = False,
    # int8 and int4 took 1.33 and 1.06 s against 2.38 (journal/compression.md). Off because they round, and have trained only
    # a small model (journal/rounding.md): choose one when the links limit a run, and yours trains as well with it.
    codec: Codec | None = None,
    # The mean of 40 rounded sums is over ten times nearer. Off because each is further off, and AdamW did not gain:
    # turn it on when their total matters more than each (journal/rounding.md).
    error_feedback: bool | None = None,
    # A lost site stops nobody; the time saved was not measured. Off because a sum may then lack a site, and the
    # script must share its state: set it when training can do without a site for a while (journal/elastic.md).
    min_sites: int = 0,
    spares: Mapping[str, Mapping[int, int]] | None = None,
    layout: str = "",
    # A rank that hangs costs one timeout, and not the run; no other gain was measured. Off because a timeout may be short
    # on purpose: turn it on when only a hang can outlast it, as Elastic does (journal/bugs/hung-rank-ends-the-run.md).
    exclude_late: bool = False,
    # A site that is very late costs the grace and the fetch of one result. Off because it changes what is trained:
    # set it when sites are now and then later than a step's sync takes (journal/grace.md).
    grace: float | None = None,
    # A site that is silent for under 30 s fetches no state. Off because a step may then commit without this site's inputs:
    # turn it on if the script reads Job.members, as Elastic does (journal/custody.md).
    keep_place: bool = False,
    check_founders: bool = True,
    keep_results: bool = True,
    rejoin: bool = True,
    patience: float | None = None,
    timeout: float = 600.0,
    agent: str | None = None,
) -> Job:
    """Join a job, and wait until all its ranks at all sites have.

    A rank exchanges data with one peer at each other site: the process with the
    same ``local_rank`` on the corresponding host.

    Args:
        name: Tells this job from others. Use a new one for each run.
        local_rank: This process's number among the ``local_size`` ranks of its host.
        local_size: Ranks on each host.
        hosts: The hosts that take part, equally many at each site. Default: all.
        ranks: For sites or hosts that differ, in place of ``local_size`` and ``hosts``: the host of each of a
            site's ranks, such as {"tokyo": [0, 0, 1], "paris": [0, 0, 0]}. Peers have the same place in their
            lists. Lists of different lengths need braid.torch.Sync, which shares out the work.
        own_ranks: For an elastic job whose sites differ, as braid.torch.Elastic joins it: the host of each of this site's ranks.
            Those whose numbers differ by a multiple of ``teams`` hold the same part of the model. See docs/agent-protocol.md.
        dealt: With ``ranks``, and without ``rejoin``: give the job groups that move among a site's hosts. See Step.dealt_hosts().
        weights: How many times each site counts in an average, from 1 to 65,535. Default: in
            proportion to its ``ranks``, or else once.
        schedule: How sums travel between sites.
        reproducible: Add in a fixed order, so that a rerun gives the same bits.
        codec: How values travel. "int8" and "int4" round sums and averages of 4 KiB or more.
            Default: $BRAID_CODEC, or "lossless".
        error_feedback: Add what rounding took from each sum to the same one in the next step
            that commits. Sums at the same place in a step, and of the same size, must be of one tensor.
            Default: whether $BRAID_ERROR_FEEDBACK is 1.
        min_sites: If not 0, the job is elastic: it goes on without sites that are lost while so many
            remain, and takes them back. See Job.catch_up(). A site whose agent is stopped and started again is only excluded.
        spares: By site, the dead hosts of an elastic job and those that stand in for them.
        layout: Any text that says which part of the work each rank has. A site that gives another cannot join.
        exclude_late: Take this site out of an elastic job if the others' ``timeout`` ends a step that its ranks have not come to.
        grace: Seconds for which an elastic job's step waits for a late site, once ``min_sites``, and at least two, are in it. It then commits without
            that site's inputs. The site gets the results all the same, and finds itself missing from Job.members.
        keep_place: If this site is left out of an elastic job for a silence of under 30 s, give it the results that it has missed, as ``grace`` does.
        check_founders: Want an elastic job's state after its first commit, and lose the job if the sites' differ.
            Turn it off if equal states may differ in their bytes.
        keep_results: Keep the last committed results, for a restarted peer's Job.fetch(). It takes one more copy of a step.
        rejoin: If False, nobody will take the place of a rank that has gone. So one that leaves aborts the next
            step, as one that dies does, and the abort's ``cause`` is "left". And the ranks of a fixed job outlast an agent that
            is stopped and started again, which only delays them.
        patience: Seconds after which a silent host aborts an open step. By default only ``timeout`` does, so
            a shorter outage is only a delay. In an elastic job its site is left out instead (default 1.5).
        timeout: Seconds for which any one call waits.
        agent: The agent's socket. Default: $BRAID_AGENT, or /run/braid/agent.sock.
    """
    if ranks is not None:
        if hosts is not None or not all(ranks.values()):
            raise ValueError("ranks takes the place of hosts, and must list at least one rank at each of its sites")
        ranks = {site: list(its_hosts) for site, its_hosts in ranks.items()}
        hosts = {site: set(its_hosts) for site, its_hosts in ranks.items()}
        common = math.gcd(*map(len, ranks.values()))
        weights = weights or {site: len(its_hosts) // common for site, its_hosts in ranks.items()}
    if not all(isinstance(weight, int) and 1 <= weight <= 65_535 for weight in (weights or {}).values()):
        raise ValueError(f"weights must be whole numbers from 1 to 65,535, not {weights}")
    if grace is not None and not grace > 0:
        raise ValueError(f"grace is {grace}: give a number of seconds above 0, or None to wait for every site")
    if patience is None and not min_sites:
        patience = math.inf
    lasting = not rejoin and not min_sites
    connection = LastingConnection(agent, timeout)
    here = [i for i, host in enumerate((ranks or {}).get(connection.site, [])) if host == connection.host]
    spec = {
        "name": name,
        "local_size": len(here) or local_size,
        "members": ranks,
        "own_ranks": own_ranks and list(own_ranks),
        "teams": teams,
        "dealt": dealt,
        "hosts": hosts and {site: sorted(ids) for site, ids in hosts.items()},
        "weights": weights and dict(weights),
        "schedule": schedule,
        "reproducible": reproducible,
        "codec": codec or os.environ.get("BRAID_CODEC") or "lossless",
        "error_feedback": switch("BRAID_ERROR_FEEDBACK", False) if error_feedback is None else error_feedback,
        "patience_ms": milliseconds(patience or 0),
        "no_rejoin": not rejoin,
        "outlasts_agent": lasting,
        "follows_agent": not lasting,
        "min_sites": min_sites,
        "spares": spares and {site: dict(stand_ins) for site, stand_ins in spares.items()},
        "layout": layout,
        "check_founders": check_founders and min_sites > 0,
        "exclude_late": exclude_late,
        "keep_place": keep_place,
        "grace_ms": max(milliseconds(grace), 1) if grace else 0,
    }
    job = Job(connection, spec, local_rank, timeout, keep_results)
    if ranks is not None:
        job.ranks, job.site_rank = ranks, here[local_rank]
    return job


class Job:
    """One rank's view of a job. Get one from join(), and use it from one thread at a time.

    The collectives here block, and are each a step of one: Step describes them,
    and has their asynchronous forms.

    Attributes:
        name: What join() was given.
        cluster: All the sites that had hosts when it was joined.
        site_ids: By name, a number below 32 that a site of the cluster keeps when others are added or removed.
        sites: The job's sites, in the cluster's order.
        site: This rank's site.
        rank: The position of ``site`` in ``sites``.
        commits: How many steps have committed, those before a restart included.
        timeout: Seconds for which any one call waits.
        ranks: What join() was given, if anything.
        site_rank: This rank's place in its site's list of ``ranks``.
        elastic: Whether it was joined with ``min_sites``.
        rejoin: What join() was given.
        local_size: How many of the job's ranks this host has.
        members: The sites whose inputs were in the last step, if that committed, or else those that remain.
        behind: Whether this rank must call catch_up() before it can take a step.
        state_wanted: Whether a site is waiting for share_state(). Look after every step, even one that aborts.
        returning: Whether a site is catching up, as of the last step. It gets in only if the members take more steps.
    """

    ranks: Mapping[str, Sequence[int]] | None = None
    site_rank: int | None = None

    def __init__(self, connection: Connection, spec: dict[str, Any], local_rank: int, timeout: float, keep_results: bool) -> None:
        self.elastic, self.rejoin = spec["min_sites"] > 0, not spec["no_rejoin"]
        self.name, self.local_size, self.timeout = spec["name"], spec["local_size"], timeout
        self._spec, self._local_rank, self._keep_results = spec, local_rank, keep_results
        self._join(connection)

    def _join(self, connection: Connection) -> None:
        try:
            reply = connection.call("join", self.timeout, job=self._spec, local_rank=self._local_rank, timeout_ms=milliseconds(self.timeout))
        except TimeoutError:
            raise TimeoutError(
                f"not every rank at every site joined job {self._spec['name']!r} within {self.timeout:g} s: start it on each of its "
                "hosts (all the cluster's, unless `hosts` lists them), and run `braid status` to see who cannot be reached"
            ) from None
        except BaseException:
            connection.close()
            raise
        self.cluster, self.site_ids = connection.sites, connection.site_ids
        self.sites: list[str] = reply["sites"]
        self.site = connection.site
        self.rank = self.sites.index(self.site)
        self.members: list[str] = reply.get("members", [])
        self.commits: int = reply["commits"]
        self.behind: bool = reply.get("behind", False)
        self._groups: list[int] = reply.get("groups", [])  # of the shards that this rank carries
        self._carriers: list[int] = reply.get("carriers", [])  # with own_ranks, the site's rank that carries each shard
        self._first_dealt: int = reply.get("first_dealt", 0)  # the number of that group, if the job has any
        self.state_wanted = self.returning = False
        self._connection = connection
        connection.timeout = lambda: self.timeout
        if self.elastic or not self.rejoin:
            connection.patience = lambda: self.timeout
        self._step: Step | None = None
        self._last_spans: deque[Any] = deque()  # see Step
        self._notices: list[Request] = []  # of expect(), that may be unanswered
        self._renew_memory()
        atexit.register(self._exit)

    @uninterrupted
    def step(self, *, borrow: bool = False) -> Step:
        """Begin the next step. A retry is simply the next step.

        With ``borrow``, an operation that is given no ``out`` saves a copy by returning a view of
        shared memory, which must not be written to, and lasts only until the next step begins.
        """
        # What borrow gains was not measured, and it has no entry of its own in the journal; journal/agent.md has the shared memory.
        # It is off because a result that is kept would change. Turn it on for large results that are used before the next step.
        if self._step is not None:
            raise self._step._error or BraidError("a step is still open: commit or abort it, or call settle()")
        self._step = Step(self, borrow)
        haste.want(self, True)
        return self._step

    def all_reduce(self, array: Tree, op: Reduction = "sum", *, out: Tree = None, bf16: bool = False) -> Tree:
        """It also takes JAX's arrays that are sharded over processes, or inside jit, and gives those back as they were sharded."""

        def reduce(tree: Tree, label: str = "") -> Tree:
            return self._alone(lambda step: step.all_reduce(tree, op, out=out, bf16=bf16), label)

        if out is None and sys.modules.get("jax") and not isinstance(array, np.ndarray):
            from . import _jax

            if (total := _jax.all_reduce(array, reduce, lambda: self.timeout)) is not None:
                return total
        return reduce(array)

    def reduce_scatter(self, array: Tree, op: Reduction = "sum", *, bf16: bool = False) -> Tree:
        return self._alone(lambda step: step.reduce_scatter(array, op, bf16=bf16))

    def broadcast(self, array: Tree, root: int = 0, *, out: Tree = None) -> Tree:
        return self._alone(lambda step: step.broadcast(array, root, out=out))

    def all_gather(self, array: Tree, *, out: Tree = None) -> Tree:
        return self._alone(lambda step: step.all_gather(array, out=out))

    def barrier(self) -> None:
        """Wait for every rank of the job: no step commits without them all."""
        self.step().commit()

    @uninterrupted
    def expect(self, seconds: float = 0) -> None:
        """Say that this rank's next large operation is so far off, and the links are measured just before it. A second's notice is best.

        It does not wait. Any ranks may call it, the latest word stands, and a wrong one costs only the probes.
        """
        if not seconds >= 0:
            raise ValueError(f"expect() takes the seconds from now, not {seconds}")
        self._notices = [request for request in self._notices if request.reply is None]
        if len(self._notices) < _MOST_NOTICES:
            with suppress(BraidError):  # the operation will raise it
                self._notices.append(self._connection.send("expect", in_ms=milliseconds(seconds)))

    def resolve(self, timeout: float | None = None) -> bool:
        """After InDoubtError, wait for the true outcome.

        True means committed, and the results are in place: in ``out``, the handles, or the error's ``result``.
        False means aborted, and the inputs are. If there is still no telling, raises InDoubtError again.
        """
        if self._step is None or self._step._error is None:
            raise BraidError("no step is in doubt")
        return self._step._resolve(self.timeout if timeout is None else timeout)

    def settle(self) -> int:
        """After any exception, such as a signal's, end the step that it left open. Returns ``commits``.

        The step aborts unless this rank had already asked to commit. If ``commits`` has not grown
        since before the step, its outputs have been put back. May raise InDoubtError: call it again.
        """
        if self._step is not None:
            with suppress(AbortedError, ExcludedError):
                self._step._settle()
        return self.commits

    def fetch(self, *outs: Tree) -> None:
        """After a restart, copy the last committed step's results from a peer.

        Pass one array, or container of them, for each of that step's operations, which must all have
        been all-reduces, in their order. Raises NoResultError if no peer has them.
        """
        self._require_no_step("fetch")
        index = 0
        for leaves in [flatten(tree, writable=True)[0] for tree in outs]:
            for out in leaves.values():
                index = self._fetch(out, index)
            index += 0 if "" in leaves else MARKS

    def _fetch(self, out: Array, index: int) -> int:
        """Returns the next operation's index."""
        dst = self._fetched.take(bytes_of(out).size)
        try:
            for start, stop in pieces(out.nbytes, out.itemsize):
                part, timeout_ms = dst.part(start, stop).wire(), milliseconds(self.timeout)
                self._connection.call("fetch", self.timeout + GRACE, index=index, dst=part, timeout_ms=timeout_ms)
                index += 1
            np.copyto(out, shaped_like(dst.bytes, out))
            return index
        finally:
            self._fetched.reset()

    def share_state(self, state: Array, *, after: int | None = None) -> None:
        """Hand this rank's training state to the sites that are catching up. Call it when ``state_wanted`` is true.

        ``after`` is required: it is what ``commits`` was when the state was taken. If a step has committed since, this raises
        BraidError and shares nothing. It copies the array's bytes, and waits for no other site.
        """
        if after is None:
            raise TypeError("a state needs its date: call share_state(state, after=n), where n is what job.commits was when the state was taken")
        if after != self.commits:
            raise BraidError(f"the state is that after {after} commits, and there are now {self.commits}: share the present one before the next step")
        data = bytes_of(as_array(state))
        self._share_pieces([data.size], [data])

    def _share_pieces(self, lengths: list[int], parts: Iterable[Bytes]) -> None:
        """The state is those, end to end, and has a length for each of the rank's groups. Each is read before the next is asked for."""
        self._require_no_step("share_state")
        size = sum(lengths)
        window, sent, filled = self._fetched.take(min(size, _STATE_WINDOW)), 0, 0
        for piece in parts:
            while piece.size:
                if filled == window.bytes.size:
                    self._connection.call("share_state", self.timeout, src=window.wire(), offset=sent, rest=size - sent - filled)
                    sent, filled = sent + filled, 0
                part, piece = np.split(piece, [window.bytes.size - filled])
                window.bytes[filled : filled + part.size] = part
                filled += part.size
        self._connection.call("share_state", self.timeout, src=window.part(0, filled).wire(), offset=sent, rest=0, lengths=lengths)
        self._fetched.reset()  # and not after an interrupt, when the agent may still be reading
        self.state_wanted = False

    def catch_up(self) -> Bytes:
        """Fetch what this rank's peers gave share_state(), while they go on. Every rank of the site must.

        Load it, and carry on from ``commits``. The next steps may be ones that the others have committed
        already: they give the job's results, and take no input from this site. Then it is a member again.
        The state may be older than the one this site had, so some of them may be steps that it committed before.
        """
        return self._catch_up(self.timeout)

    def _catch_up(self, timeout: float) -> Bytes:
        self._require_no_step("catch_up")
        reply = None
        while reply is None:
            with suppress(ExcludedError):  # another rank of this host went away meanwhile
                reply = self._connection.call("catch_up", timeout)
        state = np.empty(reply.get("length", 0), np.uint8)
        window = self._fetched.take(min(state.size, _STATE_WINDOW))
        for start in range(0, max(state.size, 1), _STATE_WINDOW):
            dst = window.part(0, min(state.size - start, _STATE_WINDOW))
            stop = start + dst.bytes.size
            self._connection.call("take_state", self.timeout, dst=dst.wire(), offset=start, rest=state.size - stop)
            state[start:stop] = dst.bytes
        self._fetched.reset()
        self.commits, self.members, self.behind = reply["commits"], reply["members"], False
        self.state_wanted = False
        return state

    def finish(self) -> None:
        """Close an elastic job whose work is done. A site that comes back too late then gets JobEndedError.

        It aborts one step, should the others take any more.
        """
        with suppress(BraidError):  # the others say so too
            step = self.step()
            step._ask(_FINISH_TIMEOUT, finish=True)
            step.commit()
        self.close()

    def close(self) -> None:
        """Leave the job and free its shared memory. An open step aborts, unless the job is elastic."""
        atexit.unregister(self._exit)
        self._connection.close()
        self._renew_memory()
        haste.want(self, False)

    def __enter__(self) -> Job:
        return self

    def __exit__(self, kind: object, error: BaseException | None, trace: object) -> None:
        if error is not None:
            self._connection.close(goodbye=False)
        self.close()

    def _alone(self, start: Callable[[Step], Handle], label: str = "") -> Array:
        """Take a step of one operation."""
        step = self.step()
        try:
            with step:
                handle = start(step)
                if label:
                    step.label(label)
        except InDoubtError as doubt:
            doubt._value = handle._value
            raise
        return handle.wait()

    def _join_anew(self) -> None:
        """Leave a job that is over, for the next of its name."""
        self.close()
        self._join(LastingConnection(self._connection.path, self.timeout))

    def _who_has_gone(self, timeout: float) -> str:
        """As docs/agent-protocol.md spells it, if the agent knows of a rank that nobody will replace. It takes no step."""
        return self._hello(timeout).get("gone", "")

    def _is_over(self, timeout: float) -> bool:
        """Whether the agent knows that an elastic job has ended."""
        return self._hello(timeout).get("over", False)

    def _take_seat(self) -> bool:
        """After catch_up(), wait to be a member. False means that the next step will be a replay, or fail.

        A site that has no answer within the timeout must reckon that its input is needed.
        """
        deadline = time.monotonic() + self.timeout
        while (reply := self._hello(self.timeout, ask_for_seat=True)).get("seat_pending") and time.monotonic() < deadline:
            time.sleep(_SEAT_POLL)
        return not any(map(reply.get, ("missed", "behind", "over")))

    def _hello(self, timeout: float, **fields: Any) -> dict[str, Any]:
        request = self._connection.send("hello", version=VERSION, **fields)
        self._connection.wait(lambda: request.reply is not None, timeout)
        return request.reply or {}

    def _require_no_step(self, call: str) -> None:
        if self._step is not None:
            raise BraidError(f"{call} needs the time between two steps")

    def _note_members(self, verdict: Mapping[str, Any], excluded: bool) -> None:
        self.members = verdict.get("members", self.members)
        self.behind, self.state_wanted = excluded, verdict.get("state_wanted", False)
        self.returning = verdict.get("returning", False)

    def _renew_memory(self) -> None:
        new_segment = Segments(self._connection).new
        self._inputs = Arena(new_segment)
        self._results = Arena(new_segment)
        # The last committed results stay untouched, for a restarted peer to fetch.
        self._committed = Arena(new_segment)
        # The agent goes on writing a fetch that was interrupted, so no step may share its memory.
        self._fetched = Arena(new_segment)
        self._undo = Undo(shaped_like)

    def _exit(self) -> None:
        # A rank that ends on an exception has died, and the other sites should hear so at once.
        self._connection.close(goodbye=not hasattr(sys, "last_value"))

    def _step_ended(self, commits: int | None) -> None:
        if commits is not None:
            self.commits = commits
        if commits is not None and self._keep_results:
            self._results, self._committed = self._committed, self._results
        self._inputs.reset()
        self._results.reset()
        haste.want(self, False)
        self._step = None
