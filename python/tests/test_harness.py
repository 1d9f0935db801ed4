"""The tests' own helpers."""

from multiprocessing.connection import wait
from unittest import mock

from conftest import PATIENT
from sites import _forks, _kill


def test_a_rank_that_has_ended_is_not_killed() -> None:
    """The fork server has reaped it, so its id may be any process's, or any thread's, by now."""
    (rank := _forks.Process(target=int)).start()
    assert wait([rank.sentinel], PATIENT)
    with mock.patch("os.kill") as kill:
        _kill([rank])
    kill.assert_not_called()
