"""A signal's handler sets a flag in a configuration that the model holds, amid a try that fails."""

# ruff: noqa: F811 (the fixture is imported)

import signal
import types

import pytest
import torch.distributed as dist
from faults import abort_at_call
from sites import Failure, Trainer, ddp, network, sites  # noqa: F401
from worlds import batch, run, wrap

import braid.torch

REWOUND = pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: retry-rewinds-a-stop-flag")
HELD = [False, pytest.param(True, marks=REWOUND)]


def configured(is_held):
    model, config = network(), types.SimpleNamespace(stop=False)
    model.config = config if is_held else None
    signal.signal(signal.SIGUSR1, lambda *unused: setattr(config, "stop", True))
    return model, config


def check_stopped(ends):
    if any(isinstance(end, Failure) for end in ends):
        pytest.fail(str(ends))  # which is not the failure that is expected
    assert all(ends)


def named(is_held):
    module, config = configured(is_held)
    model = wrap(module, "ddp")
    braid.torch.iteration(0)
    loss = model(batch(0)).sum()
    signal.raise_signal(signal.SIGUSR1)
    with abort_at_call(1, dist.get_rank() == 0), pytest.raises(braid.AbortedError):
        loss.backward()
    braid.torch.iteration(0)
    model.zero_grad()
    model(batch(0)).sum().backward()
    return config.stop


@pytest.mark.parametrize("is_held", HELD)
def test_a_stop_flag_outlasts_a_retry(lab, tmp_path, is_held):
    check_stopped(run(lab, tmp_path, named, is_held=is_held))


def elastic(rank, is_held):
    module, config = configured(is_held)
    trainer = Trainer(ddp(module)).join(3)
    for number, attempt in enumerate(trainer.elastic.attempts(1)):
        if number == 0:
            signal.raise_signal(signal.SIGUSR1)
        with abort_at_call(1):
            assert trainer.take(attempt) and trainer.elastic._sync.failures == 1
    return config.stop


def test_a_stop_flag_outlasts_an_abort(sites):
    sites.launch(elastic, is_held=True)
    check_stopped(sites.ends())
