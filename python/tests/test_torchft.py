"""torchft commits a step unless errored() returns an exception, and expects none to be raised."""

from types import SimpleNamespace

import braid
from braid.torch.torchft import ProcessGroupBraid


def amid_a_step(commit):
    group = ProcessGroupBraid()
    group._pg = SimpleNamespace(sync=SimpleNamespace(begin=lambda: None, commit=commit), abort=lambda: None)
    group._begin()
    return group


def test_the_death_of_a_replica_at_the_same_site_is_returned():
    error = RuntimeError("Connection closed by peer")

    def commit():
        raise error

    assert amid_a_step(commit).errored() is error


def test_a_step_whose_group_was_aborted_has_not_committed():
    group = amid_a_step(lambda: None)
    group.abort()
    assert isinstance(group.errored(), braid.BraidError)
